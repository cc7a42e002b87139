#!/usr/bin/env python3
"""An erasure whose condition is within the documented 1 MiB passes its dry run, and is refused as too large if its people have rows.

Promise: docs/guides/erasure.md, "A condition may have 1 MiB once it is compiled"; D2, a probe or a large match changes only the cost.
Cause: api/src/http/changes.rs, `delete`, sends the probe's corrections (up to 512 KiB) and spared files in the same change as the
condition, and catalog/src/rules.rs, `encode_change`, holds their sum against the same 1 MiB.
Right: the deletion commits, without corrections if need be, as in the control, whose condition is as large but matches nobody.
"""
import uuid
from _life import *

PEOPLE = 23_000


def main():
    with Cluster(*QUICK) as c:
        c.create("t", {"person": "string"}, tuning="off")
        strangers, people = ([str(uuid.uuid4()) for _ in range(PEOPLE)] for _ in range(2))
        c.load("t", [{"__time": TODAY - DAY + i * 1009, "person": person} for i, person in enumerate(people)])
        listing = lambda names: "person IN ('" + "','".join(names) + "')"
        need((got := delete(c, where=listing(strangers)))[0] == 200, f"the control got {got}")
        need((got := c.call("/v1/tables/t/delete?dry_run=true", {"where": listing(people)})) == (200, {"rows": PEOPLE}), f"the dry run got {got}")
        got = delete(c, where=listing(people))
        promised(got[0] == 200, f"an erasure of {PEOPLE} people, with a condition of {len(listing(people))} bytes, got {got}")


run(main)

#!/usr/bin/env python3
"""An update that takes `keep.raw` out and sets a retention hides up to a day of rows that its dry run did not count, and asks nobody.

Promise: C4, a dry run "gives the number of visible rows that it would remove"; docs/guides/retention.md, "`baton table update` says
how many, and asks you to confirm".
Cause: catalog/src/expiry.rs, `Table::retained_from`, rounds the new border down to midnight because of the present `closed_end`. The
commit first reopens the closed days without a leaf (`apply_ages`), and then rounds by chunks.
Right: the dry run counts the rows that the update then hides, as in the control, which has had no keep.raw.
"""
from _life import *


def attempt(c, name, **settings):
    """The rows that the dry run counts, whether the command goes ahead without --yes, and the rows that the update hides."""
    day = TODAY - 10 * DAY
    table = c.create(name, {"v": "long"}, **settings)
    c.load(name, [{"__time": day + hour * HOUR, "v": 1} for hour in [1, 2, 3, 20]])
    table.pop("keep", None)
    table["retention"] = f"{(now_ms() - day) // HOUR - 12}h"
    code, reply = c.call(f"/v1/tables/{name}?dry_run=true", table, method="PUT")
    need(code == 200, f"the dry run got {code} {reply}")
    is_unasked = c.cli("table", "update", c.file("next.json", json.dumps(table)), check=False).returncode == 0
    update(c, table)
    return reply["rows"], is_unasked, 4 - c.rows(f"SELECT COUNT(*) FROM {name}")[0][0]


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        need((got := attempt(c, "control")) == (3, False, 3), f"the control gave {got}")
        counted, is_unasked, hidden = attempt(c, "t", keep={"raw": "2d"})
        promised(counted == hidden and not is_unasked, f"the dry run counted {counted} rows, the update hid {hidden}, and the command {'did not ask' if is_unasked else 'asked'}")


run(main)

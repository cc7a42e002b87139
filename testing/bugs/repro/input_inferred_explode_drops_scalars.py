#!/usr/bin/env python3
"""With `--explode`, one object among scalars makes an inferred table store all the scalars as null, and the load succeeds without a note.

Promise: README, never silently wrong; docs/guides/loading.md: "a mix of shapes" becomes `json` (C8, A14). Converters from XML write an element as
its text, or as an object if it has attributes.
Cause: `flatten` in crates/import/src/infer/propose.rs made columns only of the elements' members if there are any, whatever `elements.scalars` and
`elements.arrays` are. `count_lone_values_as_elements` adds a lone object's members to them.
Right: the scalars are stored, as in the control, or the load is refused.
"""
from harness import *

TAGGED = {"#text": "green", "lang": "en"}
CASES = {
    "lone_object": [["red", "blue"], TAGGED],
    "lone_error": [[7001, 7002], {"error": "timeout"}],
    "listed_object": [["red", "blue"], [TAGGED]],
    "lone_scalar": [[TAGGED], "red"],
    "inner_array": [[TAGGED, ["red"]]],
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:

        def stored(table, tags):
            file = c.file("rows.ndjson", "".join(json.dumps({"time": "2024-01-01", "tags": it}) + "\n" for it in tags))
            if c.cli("load", table, file, "--explode", "tags", check=False).returncode == 0:
                return json.dumps([row[1:] for row in c.rows(f"SELECT * FROM {table}")])

        need("red" in (stored("control", [["red", "blue"], "green"]) or ""), "the control without an object is wrong")
        for table, tags in CASES.items():
            found = stored(table, tags)
            promised(found is None or "red" in found or "7001" in found, f"{tags} is stored as {found}, and the load succeeds")


run(main)

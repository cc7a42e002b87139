"""`LOOKUP(tags, 'names')` of an array is null in every row, so a dashboard from Druid over a multi-value string shows one group, or no rows.

Promise: docs/reference/compatibility.md: multi-value strings are refused, as `tags = 'a'` is. docs/guides/from-druid.md: `LOOKUP` reads the table.
Cause: the call becomes a join on the argument's text, which for an array is `["a"]`.
Right: the query is refused, or each element is looked up.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, need, run

NAMES = {"name": "names", "key": ["id"], "columns": [{"name": "id", "type": "string"}, {"name": "name", "type": "string"}]}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(c.call("/v1/tables", NAMES)[0] == 200, "the table of names was refused")
        c.rows("INSERT INTO names VALUES ('a', 'Arts')")
        c.create("t", {"tags": "string[]"})
        c.load("t", [{"__time": "2026-01-01", "tags": ["a"]}])
        control(c, "SELECT COUNT(*) FROM t WHERE LOOKUP(tags[1], 'names') = 'Arts'", [[1]])
        right_or_refused(c, "SELECT COUNT(*) FROM t WHERE LOOKUP(tags, 'names') = 'Arts'", [[1]])


run(main)

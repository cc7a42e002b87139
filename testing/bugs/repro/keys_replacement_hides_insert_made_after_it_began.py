"""In a table with a key, `--replace all` removes the row of an INSERT that was confirmed after it began, and keeps an append of that moment.

docs/concepts/operations.md does put a load before a replacement that it overlaps, so the two pages disagree about a table with a key.
Promise: KY5 (docs/guides/changing-rows.md): a load's rows "count as saved when the load ends. With `--replace all`, it hides all that was
saved before it began".
Cause: `delta_of` in crates/catalog/src/keyed/history.rs holds streamed changes against the replacement's start, and loaded ones against its end.
Right: the inserted row stays, or the INSERT or the replacement is refused.
"""
import threading

from _connect_kit import SMALL, Bucket, lines
from _keys_kit import create, has_saved
from harness import BINARY, Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        create(c, "names", {"id": "long"}, key=["id"])
        c.rows("INSERT INTO names VALUES (0)")
        has_begun = threading.Event()
        may_go_on = threading.Event()

        def read_slowly(_):
            if c.call("/v1/tables/names/loads")[1]["loads"]:
                has_begun.set()
                may_go_on.wait(60)

        bucket.before = read_slowly
        address = bucket.put("names.json", lines([{"id": 1}]))
        replacement = c.spawn([BINARY, "load", "names", address, "--replace", "all", "--url", c.url])
        need(has_begun.wait(30), "the replacement did not begin")
        c.append("names", [{"id": 2}])
        need(has_saved(c, "names", 1), "the append was not saved")
        status, _ = c.sql("INSERT INTO names VALUES (3)")
        may_go_on.set()
        if replacement.wait(60) == 0 and status == 200:
            rows = c.rows("SELECT id FROM names ORDER BY 1")
            need(rows[:2] == [[1], [2]], f"the loaded or the appended row is missing: {rows}")
            promised([3] in rows, f"the INSERT of 3 was confirmed after the replacement began, and the table has {rows}")


run(main)

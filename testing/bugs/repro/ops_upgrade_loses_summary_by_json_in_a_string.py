"""Once a broker is upgraded from 0.4.0, a dashboard by JSON_VALUE of a string column gets `rows_gone` for all rolled-up days.

It fails before the finish and after it, although no document has a long number, so the kept cells are exactly right.
Promise: UP1, UP5 and UP7 (docs/guides/upgrading.md): the cluster goes on answering, and no query fails. UP9 excuses only a text whose
meaning has changed. journal/bugs/known_parse_json_rounds_long_numbers.md expects the summary to be found after the finish.
Cause: JSON_VALUE of a string now compiles to `try_parse_exact_json`, and the stored summary has `try_parse_json`. Rolled-up days cannot
be built again. PARSE_JSON and a comparison of two JSON_VALUEs are in the same position.
Right: the summary's own query answers as it did, at least until the finish.
"""
from _upgrade import QUICK, TODAY, V0_4, OldCluster, rolled_up
from harness import DAY, need, promised, run

KEY = "JSON_VALUE(doc, '$.country')"


def main():
    with OldCluster(V0_4, *QUICK) as c:
        def answer(name):
            reply = c.sql(f"SELECT {KEY}, COUNT(*) FROM {name} GROUP BY 1")[1]
            return reply.get("rows") or reply["code"]

        for name, kind, doc in [("control", "json", {"country": "FR"}), ("t", "string", '{"country": "FR"}')]:
            c.create(name, {"doc": kind}, summaries=[{"by": [KEY], "aggregates": ["COUNT(*)"]}], keep={"raw": "10d"})
            c.load(name, [{"__time": TODAY - 30 * DAY, "doc": doc}], "--holds", "events")
            rolled_up(c, name)
            need(answer(name) == [["FR", 1]], f"0.4.0 gives {answer(name)}")
        for when, step in [("before", lambda: c.upgrade(finish=False)), ("after", c.finish)]:
            step()
            need(answer("control") == [["FR", 1]], f"the json column gives {answer('control')}")
            print(when, "the finish:", answer("t"))
            if when == "before":
                promised(answer("t") == [["FR", 1]], f"before the finish, the summary's own query gives {answer('t')}")


run(main)

"""While shards seal a table, a window that needs rolled-up rows is answered from the late events of those days alone.

Promise: docs/guides/roll-up.md: a query that no summary answers gets `rows_gone`.
Cause: the plan of such a day had only live pieces, so it was read in one scan with the other parts, which lost its error.
Right: each opening and each refresh gets `rows_gone`, and the windows that a summary answers are right.
"""
from _cluster import metric
from harness import DAY, HOUR, Cluster, need, now_ms, promised, run, until

FLAGS = "--servers 4 --ingesters 1 --threads 1 --live-shard-rate 1 --live-retention 20s --checkpoint-interval 100ms --seal-lag 2s --expiry-undo 1s"
TENANTS = [f"t{it}" for it in range(8)]


def main():
    with Cluster(*FLAGS.split()) as c:
        today, rows = now_ms() // DAY * DAY, []
        c.create("t", {"a": "string", "v": "long"}, tenant="a", source={"partitions": 1}, keep={"raw": "2d", "sample": 0},
                 summaries=[{"by": ["a"], "aggregates": ["COUNT(*)"]}])

        def events(times):
            new = [{"__time": at, "a": tenant, "v": len(rows)} for at in times for tenant in TENANTS]
            rows.extend(new)
            return new

        def seals():
            c.append("t", events([now_ms()] * 20))
            return metric(c.role("coordinator")[0], "baton_shard_seals_total", "done") or 0

        old = [today - days * DAY + HOUR for days in range(4, 9)]
        c.load("t", events(old))
        window = f"FROM t WHERE a = 't1' AND __time >= MILLIS_TO_TIMESTAMP({today - 9 * DAY}) AND __time < NOW()"
        need(until(lambda: c.sql(f"SELECT SUM(v) {window} AND __time < MILLIS_TO_TIMESTAMP({old[0] + HOUR})")[1].get("code") == "rows_gone", 90), "nothing is rolled up")
        need(until(lambda: seals() >= 2, 90), "the shards do not seal")
        for late in old:
            c.append("t", events([late, now_ms()]))
            for back in range(3):
                count = c.rows(f"SELECT COUNT(*) {window}", max_lag_ms=0)
                promised(count == [[len(rows) // len(TENANTS)]], f"{len(rows) // len(TENANTS)} rows count as {count}")
                day = late // DAY * DAY
                for start in today - 9 * DAY, day, day - back * HOUR - 1:
                    for series in "", "TIME_FLOOR(__time, 'P1D'), ":
                        query = f"SELECT {series}SUM(v) {window} AND __time >= MILLIS_TO_TIMESTAMP({start}) {'GROUP BY 1' * bool(series)}"
                        promised((got := c.sql(query)[1]).get("code") == "rows_gone", f"{query} got {got}")


run(main)

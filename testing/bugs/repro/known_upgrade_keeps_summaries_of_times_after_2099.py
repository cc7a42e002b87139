"""After an upgrade from 0.3.1 is finished, a summary by the local day of a time after 2099 gives another day than its rows do, for good.

Promise: CA2, summaries never change an answer.
Cause: 0.3.1 had no summer time after 2099, and its summaries stayed in use.
Right: from the finish on, the answer is the same with and without summaries, and they are built again.
Needs: scripts/released-binary.
"""
from _life import QUICK, settled
from _upgrade import V0_3_1, OldCluster
from harness import need, promised, run, until

DAY_OF_MONTH = "TIME_EXTRACT(ends, 'DAY', 'Europe/Berlin')"
QUERY = f"SELECT {DAY_OF_MONTH}, COUNT(*) FROM t GROUP BY 1"


def main():
    with OldCluster(V0_3_1, "--servers", "2", "--ingesters", "1", "--summary-rows", "100", *QUICK) as cluster:
        cluster.create("t", {"ends": "timestamp"}, summaries=[{"by": [DAY_OF_MONTH], "aggregates": ["COUNT(*)"]}])
        cluster.load("t", [{"__time": "2026-01-01T00:00:00Z", "ends": "2125-07-14T22:30:00Z"}] * 500)
        need(settled(cluster, "t") and cluster.rows(QUERY) == [[14, 500]], "0.3.1 has not summarised the rows without summer time")
        cluster.upgrade(finish=False)
        cluster.finish()
        for when in "at the finish", "after the upkeep":
            answers = [cluster.rows(QUERY, cache=False, summaries=it) for it in (True, False)]
            promised(answers == [[[15, 500]]] * 2, f"{when}, the summary and the rows give {answers}")
            promised(until(lambda: cluster.sql(QUERY, cache=False)[1]["stats"]["rows_read"] < 500, 60), "the summary is not built again")
        promised(settled(cluster, "t"), "upkeep does not end")


run(main)

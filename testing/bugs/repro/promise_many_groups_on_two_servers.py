#!/usr/bin/env python3
"""Partitioned group-bys are exact when a group's rows lie in several files of two servers, however evenly its keys are spread.

This is a check, not one bug: it exits with 0 if SC4 of ../PROMISES.md held. A visitor's pages stay in one partition, since visitors are
many. A team's visitors do not, since one team has most rows.
"""
import collections
import pathlib

from harness import *

ROWS, VISITORS = 1_100_000, 200_003
COLUMNS = ["visitor", "page", "team"]


def row(n):
    visitor = None if n % 997 == 0 else f"v-{n * 7919 % VISITORS * 2654435761:014x}"
    return visitor, None if n % 13 == 0 else (n * n % 11 - 5) * 1_000_000_000_000_003, 0 if n % 9 else n % 5


def export_groups_with_a_repeated_key(cluster):
    """Partitions may keep such a key once, so that the result is far larger than they are."""
    groups, file = 400_000, cluster.dir + "/notes.csv"
    cluster.create("notes", {"id": "long"}, tuning="off")
    cluster.load("notes", [{"__time": n, "id": n} for n in range(groups)])
    for note, count in [("n" * 38, groups), ("n" * 400, 140_000)]:
        sql = f"SELECT id, CASE WHEN id % 2 = 0 THEN '{note}0' ELSE '{note}1' END AS note FROM notes WHERE id < {count} GROUP BY 1, 2"
        done = cluster.cli("export", sql, file, check=False)
        is_right = done.returncode == 0 and sorted(pathlib.Path(file).read_text().splitlines()[1:]) == sorted(f"{n},{note}{n % 2}" for n in range(count))
        promised(is_right, f"an export with notes of {len(note)} bytes failed, or has other groups: {done.stderr}")


def main():
    with Cluster("--threads", "2", "--node-memory", "16MiB") as cluster:
        export_groups_with_a_repeated_key(cluster)
        rows = [row(n) for n in range(ROWS)]
        cluster.create("t", {"__time": {"type": "timestamp", "format": "epoch_ms"}, "visitor": "string", "page": "long", "team": "long"}, replicas=1, tuning="off")
        lines = (f"{n % 8 * 40 * DAY + n},{visitor or ''},{'' if page is None else page},{team}\n" for n, (visitor, page, team) in enumerate(rows))
        cluster.cli("load", "t", cluster.file("rows.csv", "__time,visitor,page,team\n" + "".join(lines)))
        need(until(lambda: cluster.call("/v1/status")[1]["settled"], 60), "the cluster does not come to rest")
        for key, value in [(0, 1), (2, 0), (1, 0)]:
            counts = collections.Counter(it[key] for it in rows)
            distinct = collections.Counter(group for group, member in {(it[key], it[value]) for it in rows} if member is not None)
            right = collections.Counter((distinct[group], count) for group, count in counts.items())
            groups = f"SELECT {COLUMNS[key]}, COUNT(DISTINCT {COLUMNS[value]}) AS d, COUNT(*) AS n FROM t GROUP BY 1"
            status, reply = cluster.sql(f"SELECT d, n, COUNT(*) FROM ({groups}) GROUP BY 1, 2", timeout_ms=100_000)
            need(status == 200 and reply["stats"]["partitioned_bytes"] > 0, f"{groups} was not partitioned: {reply}")
            promised(sorted(reply["rows"]) == sorted([*sizes, count] for sizes, count in right.items()), f"{groups} gave {reply['rows'][:20]}")


run(main)

#!/usr/bin/env python3
"""The data of 0.2 and 0.3.0 must open whole, and their running nodes must be refused without harm.

Promise: N14, docs/guides/upgrading.md, "From 0.2 or 0.3.0".
Right: a new node beside old ones exits, names the step, and leaves the cluster as it was. After a stop and start, every loaded row and
acknowledged event counts once, also one in an unsealed tail whose file is lost. A cluster of 0.3.1 that never finished its own upgrade
goes node by node, whichever role is first.
"""
import glob
import os
import signal
import time

from _durable import SMALL, events, offsets
from _upgrade import V0_2, V0_3, OldCluster
from harness import BINARY, need, promised, run, until

FLAGS = [*SMALL, "--servers", "1", "--ingesters", "1", "--seal-lag", "1h"]


def counts(c: OldCluster, end: int) -> bool:
    """Whether the table comes to have each number below `end` once, but for the deleted 7."""
    right = [[end - 1, sum(range(end)) - 7]]
    return until(lambda: c.sql("SELECT COUNT(*), SUM(n) FROM t", cache=False)[1].get("rows") == right, 60)


def fill(c: OldCluster) -> int:
    c.create("t", {"n": "long"}, source={"partitions": 1}, replicas=1, chunk="1d")
    c.load("t", events(0, 100))
    c.cli("table", "delete", "t", "--where", "n = 7", "--yes")
    return 100


def append(c: OldCluster, end: int, when: str) -> int:
    c.append("t", events(end, 10))
    promised(counts(c, end + 10), f"{when}, the rows are {c.sql('SELECT COUNT(*) FROM t')}, not {end + 9}")
    return end + 10


def stopped_and_started(release: str) -> None:
    with OldCluster(release, *FLAGS) as c:
        end, first_format = fill(c), c.call("/v1/status")[1]["format"]
        for node in c.nodes:
            logged = os.path.getsize(c.log.name)
            c.restart(node)
            has_exited = until(lambda node=node: not c.alive(node))
            with open(c.log.name) as log:
                said = log.read()[logged:]
            promised(has_exited and "stop every node" in said, f"a new {node['name']} beside {release} said {said[-300:]}")
            c.switch(c.client, [node])
            end = append(c, end, f"after a new {node['name']} was refused")
        promised(c.call("/v1/status")[1]["format"] == first_format, "a refused node has changed the format")

        def files() -> set[str]:
            return set(filter(os.path.isfile, glob.glob(f"{c.dir}/c/deep/segments/**", recursive=True)))

        before = files()
        end = append(c, end, "before the stop")
        need(offsets(c)["sealed"] < offsets(c)["saved"], "the tail is sealed")
        c.signal(c.role("ingester")[0], signal.SIGKILL)
        c.append("t", events(end, 10))  # These are only in the log.
        for checkpoint in need(files() - before, "no checkpoint was written"):
            os.remove(checkpoint)
        c.upgrade(finish=False)
        end = append(c, end + 10, f"after the migration from {release}")
        c.finish()
        append(c, end, f"after the finish from {release}")


def node_by_node(release: str, first: str) -> None:
    with OldCluster(release, *FLAGS) as c:
        end = append(c, fill(c), "at first")
        c.leave_unfinished()
        for node in sorted(c.nodes, key=lambda node: node["role"] != first):
            started = time.time()
            c.switch(BINARY, [node])
            end = append(c, end, f"with a new {node['name']}")
            promised(until(lambda: c.call("/v1/status")[1].get("format") == 8), f"a new {first} did not migrate the catalog")
            print(f"{release}: {node['name']} took {time.time() - started:.1f} s")
        c.finish()
        append(c, end, "after the finish")


def main() -> None:
    for release in V0_2, V0_3:
        stopped_and_started(release)
    for release, first in (V0_2, "broker"), (V0_3, "ingester"), (V0_2, "log"), (V0_3, "server"), (V0_3, "coordinator"):
        node_by_node(release, first)


run(main)

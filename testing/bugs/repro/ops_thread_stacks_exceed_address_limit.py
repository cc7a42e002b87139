"""Under a limit on address space that 0.4.0 runs within, such as `ulimit -v` at four times --memory, nodes no longer start.

Promise: UP1 (a cluster upgrades by a restart with the new binary), and --memory bounds what a node needs. No page names another need.
Cause: crates/types/src/threads.rs gives every thread a writable stack of 256 MiB. A server of 16 cores has about 75 threads, so it maps
19 GiB where 0.4.0 mapped 1 GiB. The same amount is charged with vm.overcommit_memory=2.
Right: the cluster starts and answers, as 0.4.0 does.
"""
import resource

from _upgrade import V0_4, OldCluster
from harness import CannotTell, Cluster, need, promised, run

FLAGS = ["--servers", "1", "--ingesters", "1", "--threads", "16", "--memory", "4GiB"]


def failure(cluster):
    try:
        with cluster:
            cluster.rows("CREATE TABLE t AS SELECT 1 AS n")
            cluster.rows("SELECT n FROM t")
    except CannotTell as error:
        return str(error)


def main():
    need(not failure(Cluster(*FLAGS)), "the cluster fails without a limit")
    resource.setrlimit(resource.RLIMIT_AS, (16 << 30, 16 << 30))
    need(not failure(OldCluster(V0_4, *FLAGS)), "0.4.0 fails within the limit too")
    why = failure(Cluster(*FLAGS))
    promised(not why, f"with 16 GiB of address space for each node: {why}")


run(main)

"""After the built-in log has restarted 4,096 times, as in a crash loop of a night, a quiet partition stops as lost, although nothing is.

It refuses appends until an operator skips, and says that the log "has lost files, or gone back to an older disk".
Promise: LG2 (docs/guides/log.md): the log survives kills. docs/guides/failures.md: "Just start it again".
Cause: crates/log/src/builtin/index.rs remembers only the last `RUNS_KEPT` runs, even if none of them took an append, and a partition
goes on naming the run of its last checkpoint.
Right: the partition reads on.
It takes about two minutes.
"""
import signal
import subprocess
import time

from _durable import SMALL, count, events, partition, try_append
from harness import BINARY, Cluster, call, need, promised, run, until


def crash_loop(cluster, starts):
    log = cluster.role("log")[0]
    cluster.signal(log, signal.SIGKILL)
    time.sleep(0.5)
    for _ in range(starts):
        process = subprocess.Popen([BINARY, *log["argv"][1:]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            need(until(lambda: call(f"{log['url']}/ready")[0] == 200, 30, 0.005), "the log did not start")
        finally:
            process.kill()
            process.wait()
    cluster.restart(log)
    time.sleep(6)


def takes_events(cluster):
    before = count(cluster)
    return until(lambda: try_append(cluster, events(before, 5)), 15) and until(lambda: count(cluster) == before + 5)


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as cluster:
        cluster.create("t", {"n": "long"}, source={"partitions": 1})
        need(takes_events(cluster), "the first events were not counted")
        crash_loop(cluster, 50)
        need(takes_events(cluster), "the control's events were not counted")
        crash_loop(cluster, 4100)
        promised(takes_events(cluster), f"after 4,100 restarts of the log, the partition takes no events: {partition(cluster)}")


run(main)

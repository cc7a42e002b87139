"""The CPU time that a cluster has used."""

import pathlib
from collections.abc import Iterator

from queries.harness import Cluster


def with_children(pid: int) -> Iterator[int]:
    yield pid
    for thread in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            children = (thread / "children").read_text().split()
        except OSError:  # The thread has ended.
            continue
        yield from map(int, children)


def cpu_seconds(cluster: Cluster) -> float:
    """Counts the nodes, and their worker processes, whether those are running or have ended."""
    pids = [pid for node in cluster.nodes for pid in with_children(node["pid"])]
    return sum(int(ticks) for pid in pids for ticks in pathlib.Path(f"/proc/{pid}/stat").read_text().split()[13:17]) / 100

"""A wall clock for each of Baton's nodes and for S3, through clock.c. Their monotonic clocks are left alone."""

import contextlib
import struct
import subprocess
import threading
from pathlib import Path

JUMPS = [3, 50, 600, 7200, 40 * 86_400]  # Seconds ahead or behind.


def install(cluster):
    library = cluster.dir / "disks/clock.so"
    subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c"), "-ldl"], check=True)
    for node in cluster.baton + cluster.of("s3"):
        file(node).write_bytes(bytes(8))
        node.argv[:0] = ["env", f"LD_PRELOAD={library}", f"AUDIT_CLOCK={file(node)}"]


def file(node):
    return node.dir.with_suffix(".clock")


def set_clock(node, seconds):
    with open(file(node), "r+b") as handle:
        handle.write(struct.pack("q", seconds))


@contextlib.contextmanager
def jumping(nemesis):
    """Meanwhile clocks jump, beside any other fault. Afterwards they are right again."""
    rng, nodes, stop = type(nemesis.rng)(nemesis.rng.random()), nemesis.cluster.baton, threading.Event()

    def jump():
        while not stop.wait(rng.expovariate(1 / nemesis.cluster.options.gap)):
            node, seconds = rng.choice(nodes), rng.choice(JUMPS) * rng.choice([-1, 0, 1])
            set_clock(node, seconds)
            nemesis.record.add("fault", what="clock jumps", nodes=[node.name], seconds=seconds)

    thread = nemesis.spawn(jump)
    try:
        yield
    finally:
        stop.set()
        thread.join()
        for node in nodes:
            set_clock(node, 0)

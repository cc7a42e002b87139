"""Bits flip in servers' files after queries have read them, and nothing in the file system shows it.

No answer may be wrong after that. One that is still wrong some seconds later, and damage that a job has copied, are reported apart.
"""

import contextlib
import mmap
import time

from .. import faults
from ..data import HOUR
from ..table import now_ms
from ..waiting import wait
from .side_table import SideTable, definite, require

BATCH_ROWS = 5000
FILES_BEFORE = 3  # One fewer than `--fan-in`, so that the next load brings a merge about.
WRONG_SECONDS = 10  # The documents say `--recheck-interval` (2 s), and a second more for the brokers' caches.


def flip(rng, file):
    """Whether it left no trace. On tmpfs, a write through a mapping that has been read changes none of a file's times."""
    with contextlib.suppress(FileNotFoundError), open(file, "r+b") as handle, mmap.mmap(handle.fileno(), 0) as content:
        changed = file.stat().st_ctime_ns
        content[rng.randrange(len(content) // 3, len(content) * 2 // 3)] ^= 1 << rng.randrange(8)  # The random values of `v` fill the middle.
        return file.stat().st_ctime_ns == changed
    return False


def rot(nemesis, then):
    """`then` is the job that reads the rotten files: a merge, a purge, a summary, or None."""
    cluster, rng, hour = nemesis.cluster, nemesis.rng, (now_ms() - 3 * HOUR) // HOUR * HOUR
    with SideTable(nemesis, "rotten", chunk="1h") as table:
        def load():
            ran = table.load(table.batch(BATCH_ROWS, hour)[1])
            require(ran.returncode == 0, "recovers", f"a load failed: {ran.stderr}")

        def wrong_answers():
            right = [[number, total] for number, total in enumerate(table.sums)]
            answers = [table.rows(f"SELECT batch, SUM(v), MAX(n), MAX(__time) FROM {table.name} GROUP BY 1 ORDER BY 1", cache=cache, summaries=summaries)
                       for cache in (True, False) for summaries in (True, False) for _ in cluster.brokers]
            return [f"{rows}, not {right}" for rows in answers if [row[:2] for row in rows] != right]

        def idle():
            status = table.status()
            return not status["jobs_due"] and not status["under_replicated"]

        table.create()
        for _ in range(FILES_BEFORE):
            load()
        wait("the table has its copies", idle)
        require(not wrong_answers(), "exact", "answers were wrong before any damage")
        names, start = set(table.segments()), nemesis.record.now()
        servers = rng.sample(cluster.of("server"), rng.choice([1, cluster.options.servers, cluster.options.servers]))
        traceless = sum(flip(rng, file) for server in servers for file in faults.segments(server.dir) if file.name in names)
        nemesis.record.add("fault", start, what="bits rot", nodes=[server.name for server in servers])
        nemesis.record.add("count", counts={"bits flipped without a trace": traceless})

        if then == "merge":
            load()
        elif then == "summary":
            summary = dict(by=["batch"], aggregates=["SUM(v)", "MAX(n)", "MAX(__time)"])
            definite_change(table, table.path, table.file | dict(summaries=[summary]), method="PUT")
        elif then == "purge":
            load_of_nulls = [b'{"__time": %d}' % hour]
            require(table.load(load_of_nulls).returncode == 0, "recovers", "a load failed")
            definite_change(table, f"{table.path}/delete", dict(where="v IS NULL"))
        if wrong := wrong_answers():  # Scans read the rotten bytes, and brokers may cache what they give.
            table.broken("exact-despite-rot", f"just after bits had rotted: {wrong[0]}")
        time.sleep(WRONG_SECONDS)
        if cluster.options.timings and (wrong := wrong_answers()):
            nemesis.record.broken("rot-is-found", f"{table.name}, {WRONG_SECONDS} s after bits had rotted and been read: {wrong[0]}")

        wait("the table's jobs are done", idle)
        nemesis.begin(faults.empty_disk, cluster.of("server"), 0).join()
        nemesis.recover()
        rows = table.rows(f"SELECT batch, SUM(v) FROM {table.name} GROUP BY 1 ORDER BY 1", cache=False)
        raw = table.rows(f"SELECT batch, SUM(v) FROM {table.name} GROUP BY 1 ORDER BY 1", cache=False, summaries=False)
        right = list(map(list, enumerate(table.sums)))
        require(rows == raw == right, "damage-not-copied", f"after a {then}, and with all servers' disks wiped: {rows} and {raw}, not {right}")


def definite_change(table, path, body, **how):
    status, reply = definite(table.cluster, path, body, **how)
    require(status == 200, "honest-errors", f"{path} got {reply}")


KINDS = [(rot, then) for then in ("merge", "summary", "purge", None)]

"""A deletion rewrites only the files that hold a match, and those then leave every disk."""

from .. import faults
from ..data import DAY
from ..table import now_ms
from ..waiting import wait
from .side_table import SideTable, definite, require

FILES = 3  # Fewer than `--fan-in`, so that no merge renames them.
BATCH_ROWS = 500


def erase(nemesis, definition):
    cluster = nemesis.cluster
    with SideTable(nemesis, "erased", chunk="1h", tuning="off", **definition) as table:
        def idle():
            masks = table.rows(f"SELECT COUNT(*) FROM sys.masks WHERE table_name = '{table.name}'")
            return masks == [[0]] and not table.status()["jobs_due"]

        def rewritten_by(where):
            before = set(table.segments())
            status, reply = definite(cluster, f"{table.path}/delete", dict(where=where))
            require(status == 200, "honest-errors", f"a deletion got {reply}")
            left = table.rows(f"SELECT COUNT(*) FROM {table.name} WHERE {where}")
            require(left == [[0]], "exact", f"{left} rows with {where} count after their deletion")
            wait("the deletion has left sys.masks", idle)
            return before - set(table.segments())

        def on_disks():
            return {file.name for folder in [cluster.deep, *(node.dir for node in cluster.of("server"))] for file in faults.segments(folder)}

        table.create()
        for number in range(FILES):
            ran = table.load(table.batch(BATCH_ROWS, now_ms() - (3 + 40 * number) * DAY)[1])
            require(ran.returncode == 0, "recovers", f"a load failed: {ran.stderr}")
        wait("the table's jobs are done", idle)
        files = rewritten_by(f"v = {2**39}")  # Within the bounds of every file, and as good as never in one.
        require(not files, "erasure", f"a deletion that matches nothing rewrote {files}")
        files = rewritten_by("batch = 1 AND n = 7")
        require(len(files) == 1, "erasure", f"the deletion of one row rewrote {files}")
        right = {number: BATCH_ROWS - (number == 1) for number in range(FILES)}
        require(table.counts() == right, "exact", f"after the deletion of one row, the batches have {table.counts()}")
        try:
            wait("the old file is gone", lambda: not files & on_disks())
        except TimeoutError:
            require(False, "erasure", f"{files} had an erased row, and is still on a disk long after --garbage-grace")
        nemesis.record.add("count", counts={"erasures that rewrote one file": 1})


KINDS = [(erase, {}), (erase, dict(keep=dict(local="1d")))]

"""The built-in log on an old disk, on an empty one, and on its own again. Offsets go back after that, so this comes last and has its own tables."""

import json
import shutil
import time

from . import faults, questions, web
from .episodes.side_table import SideTable, definite, require
from .table import now_ms
from .waiting import poll, wait


def check(nemesis):
    cluster, record = nemesis.cluster, nemesis.record
    (log,), broker, appended = cluster.of("log"), cluster.brokers[0], []

    def send():
        """Each batch is longer than all before it, so the log passes the saved offset again."""
        size = 10 * 3 ** len(appended)
        lines = "\n".join([json.dumps({"__time": now_ms(), "batch": len(appended)})] * size).encode()
        path = f"/v1/tables/lost/events?partition=0&producer=p&sequence={len(appended)}"
        is_acknowledged = web.call(broker, path, lines)[0] == 200
        if is_acknowledged:
            appended.append([len(appended), size])
        return is_acknowledged

    def append():
        wait("an append is acknowledged", send)

    def counted():
        status, reply = web.call(broker, "/v1/sql", dict(query="SELECT batch, COUNT(*) FROM lost GROUP BY 1 ORDER BY 1"))
        if status == 200 and (reply["rows"] != appended[:len(reply["rows"])] or len(reply["rows"]) < len(appended) - 1):
            record.broken("lost-log", f"{appended} were appended, and {reply['rows']} are counted")
        return status == 200 and len(reply["rows"])

    def stopped():
        tables = (nemesis.status() or {}).get("tables", [])
        return any(table["name"] == "lost" and table["partitions"][0]["state"] == "stopped" for table in tables)

    columns = [dict(name="__time", type="timestamp"), dict(name="batch", type="long")]
    web.call(broker, "/v1/tables", dict(name="lost", columns=columns, source=dict(partitions=1)))
    for fault in faults.old_disk, faults.empty_disk:
        append()
        wait("it is saved", lambda: counted() == len(appended))
        for _ in faults.kill(cluster, None, [log]):
            shutil.copytree(log.dir, log.dir.with_suffix(".old"), dirs_exist_ok=True)
        append()
        wait("it is saved", lambda: counted() == len(appended))
        list(fault(cluster, None, [log]))
        record.add("fault", what=fault.__name__.replace("_", " "), nodes=[log.name])
        is_acknowledged = send()
        wait("the partition has stopped", stopped)
        if is_acknowledged or send():
            record.broken("lost-log", "a log that is not the one that was read acknowledged an append")
        if wait("it is answered", counted) != len(appended) or not stopped():
            record.broken("lost-log", "a stopped partition lost saved events, or read on without a skip")
        for table in nemesis.tables:
            table.insist(questions.census(), cache=False)
        wait("the skip is made", lambda: web.call(broker, "/v1/tables/lost/skip", dict(partition=0))[0] == 200)
        append()
        wait("what came after the loss is saved", lambda: counted() == len(appended))


def disk_comes_back(nemesis):
    """The log runs on an empty folder, as when its volume was not mounted, and then on its disk again. One table is skipped meanwhile."""
    def swap_disks():
        for _ in faults.kill(cluster, None, [log]):
            log.dir.rename(spare := log.dir.with_suffix(".spare"))
            aside.rename(log.dir)
            spare.rename(aside)
        nemesis.record.add("fault", what="the log's disk is swapped", nodes=[log.name])
        wait("the log is up", lambda: web.call(log.host, "/ready")[0] == 200)

    def partition(table):
        return table.status()["partitions"][0]

    def try_append(table, seconds):
        """The batch's number, and whether it was acknowledged."""
        number, lines = table.batch(10)
        path = f"{table.path}/events?partition=0&producer=p&sequence={number}"
        return number, poll(lambda: web.call(cluster.brokers[0], path, b"\n".join(lines))[0] == 200, seconds)

    def skip(table):
        """What the operator was told before."""
        said = partition(table)["reason"]
        definite(cluster, f"{table.path}/skip", dict(partition=0, at_most_once=True))
        return said or ""

    def reads_on(table):
        number, _ = try_append(table, 300)
        wait("the partition reads on after its skip", lambda: number in table.counts())

    cluster, (log,) = nemesis.cluster, nemesis.cluster.of("log")
    (aside := log.dir.with_suffix(".aside")).mkdir()
    with SideTable(nemesis, "waited") as waited, SideTable(nemesis, "skipped") as skipped:
        for table in waited, skipped:
            table.create()
            table.append(*table.batch(10))
        swap_disks()
        wait("both partitions have stopped", lambda: partition(waited)["state"] == partition(skipped)["state"] == "stopped")
        meanwhile, is_acknowledged = try_append(waited, 2)
        skip(skipped)
        reads_on(skipped)
        swap_disks()
        wait("the skipped partition has stopped again", lambda: partition(skipped)["state"] == "stopped")
        time.sleep(8)  # The status says "within seconds" what a skip would now lose.
        for table in skipped, waited:
            said = skip(table)
            reads_on(table)
            counts = table.counts()
            require(counts.get(0) and (set(counts.values()) == {10} or "twice" in said), "lost-log", f"{table.name} has the batches {counts}, after: {said}")
        require(meanwhile in counts or not is_acknowledged or "loses nothing" not in said, "lost-log", f"an acknowledged batch is lost, after: {said}")

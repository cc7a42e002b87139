"""The built-in log on an old disk, and on an empty one. Offsets go back after that, so this comes last and has its own table."""

import json
import shutil

from . import faults, questions, web
from .table import now_ms
from .waiting import wait


def check(nemesis):
    cluster, record = nemesis.cluster, nemesis.record
    (log,), broker, appended = cluster.of("log"), cluster.brokers[0], []

    def append():
        """Each batch is longer than all before it, so the log passes the saved offset again."""
        size = 10 * 3 ** len(appended)
        lines = "\n".join([json.dumps({"__time": now_ms(), "batch": len(appended)})] * size).encode()
        path = f"/v1/tables/lost/events?partition=0&producer=p&sequence={len(appended)}"
        wait("an append is acknowledged", lambda: web.call(broker, path, lines)[0] == 200)
        appended.append([len(appended), size])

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
        append()
        wait("the partition has stopped", stopped)
        if wait("it is answered", counted) == len(appended):
            record.broken("lost-log", "a stopped partition read on without a skip")
        for table in nemesis.tables:
            table.insist(questions.census(), cache=False)
        wait("the skip is made", lambda: web.call(broker, "/v1/tables/lost/skip", dict(partition=0))[0] == 200)
        wait("what came after the loss is saved", lambda: counted() == len(appended))

#!/usr/bin/env python3
"""A number gets a second unit of time from a later schema, and a column `e` takes the field `E` although other events have both.

Promise: IN2 and IN7 (docs/reference/table-file.md): a missing field is null, and logical types work.
Cause: nothing remembered what earlier records had shown.
Right: one instant gives one number and `e` stays null, also after the table's file is applied again and its tail is rebuilt.
"""
import json
import signal
from pathlib import Path

from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, Registry, avro_long, avro_record, framed, has_saved, send
from harness import Cluster, need, now_ms, promised, run, until

DAYS = 20_000
# Each field's type in the first schema and in the second, and how many of its units a day has.
FIELDS = {
    "of_avro": [({"logicalType": "timestamp-micros"}, 86_400 * 10**6), ({"logicalType": "timestamp-millis"}, 86_400 * 10**3)],
    "of_debezium": [({"connect.name": "io.debezium.time.Timestamp"}, 86_400 * 10**3), ({"connect.name": "io.debezium.time.MicroTimestamp"}, 86_400 * 10**6)],
    "of_days": [({"type": "int", "logicalType": "date"}, 1), ({"logicalType": "timestamp-millis"}, 86_400 * 10**3)],
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, registry = Kafka(c), Registry()
        kafka.create("t", partitions=2)
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, **dict.fromkeys(FIELDS, "long")}
        tables = [
            c.create("t", columns, replicas=1, source={"kafka": kafka.address, "format": "avro", "registry": registry.url}),
            c.create("trades", {"e": "string", "x": {"type": "long", "from": "X"}}, replicas=1, source={"partitions": 1}),
        ]
        for step, event in enumerate([{"e": "trade", "E": 1, "X": 1}, {"E": 2, "X": 2}]):
            registry.add(step + 1, avro_record("R", **{name: {"type": "long", **both[step][0]} for name, both in FIELDS.items()}))
            send(kafka, "t", [(None, framed(step + 1, b"".join(avro_long(DAYS * both[step][1]) for both in FIELDS.values())), {"partition": step})])
            c.append("trades", [{"__time": now_ms(), **event}])
            for table in tables:
                need(has_saved(c, table["name"], step + 1), "a record was not saved")
                c.cli("table", "update", "-", stdin=json.dumps({**table, "retention": f"{90 + step}d"}))

        def answer(query):
            return need(until(lambda: (it := c.call("/v1/sql", {"query": query}))[0] == 200 and it[1], 60, 1), "the table does not answer")["rows"]

        def check():
            rows = answer(f"SELECT {', '.join(FIELDS)} FROM t")
            promised(rows == [[DAYS * first[1] for first, _ in FIELDS.values()]] * 2, f"one instant is stored as {rows}")
            rows = answer("SELECT e, x FROM trades ORDER BY x")
            promised(rows == [["trade", 1], [None, 2]], f"the trades are stored as {rows}")

        check()
        c.create("loaded", {"e": "string"})
        file = c.file("trades.json", '{"__time": 0, "E": 2}\n{"__time": 0, "e": "trade", "E": 1}\n')
        promised("both cases" in c.cli("load", "loaded", file, check=False).stderr, "a load took `E` for `e`")
        [ingester] = c.role("ingester")
        c.signal(ingester, signal.SIGKILL)
        for file in Path(c.dir, "c/deep/segments").iterdir():
            file.unlink(missing_ok=True)
        c.restart(ingester, wipe=True)
        check()


run(main)

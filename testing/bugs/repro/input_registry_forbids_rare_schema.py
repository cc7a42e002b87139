#!/usr/bin/env python3
"""While a registry answers 403 for a new schema's id, the first few sound records of that schema are rejected instead of waiting.

Promise: K4, "While the schema registry cannot be reached or refuses the credentials, the partition is `slowed`, and nothing is rejected".
Cause: `Registry::schemas` (decode/src/registry.rs) takes a forbidden id for a stray record's after 10 s, unless over ten records name it.
Right: the records are stored once the credentials cover their schema, without a replay.
"""
import http.server
from _known import *

RECORDS, SCHEMA = 3, {"type": "record", "name": "e", "fields": [{"name": "__time", "type": "long"}]}
allowed = {"1"}


class Registry(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize, log_message = "HTTP/1.1", -1, lambda *_: None

    def do_GET(self):
        is_allowed = self.path.split("?")[0].rsplit("/", 1)[1] in allowed
        body = json.dumps({"schema": json.dumps(SCHEMA)} if is_allowed else {"error_code": 40301, "message": "User is denied operation Read"}).encode()
        self.send_response(200 if is_allowed else 403)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def main():
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8081), Registry).serve_forever, daemon=True).start()
    # An ingester that takes the partition over has had no schema yet, and so waits at any refusal.
    with Cluster("--ingesters", "1", "--threads", "2") as c:
        kafka = Kafka(c)
        kafka.create("t")
        c.create("t", {"__time": {"type": "timestamp", "format": "epoch_ms"}}, source={"kafka": kafka.address, "format": "avro", "registry": "http://127.0.0.1:8081"})
        record = lambda id: (b"\0" + id.to_bytes(4, "big") + b"\2", now_ms())
        count, rejected = lambda: one(c, "SELECT COUNT(*) FROM t"), lambda: table_status(c, "t").get("replayable")
        kafka.produce("t", [record(1)])
        need(until(lambda: count() == [1]), "a record of the allowed schema is not stored")

        kafka.produce("t", [record(2)] * RECORDS)
        until(rejected, 20)
        allowed.add("2")
        until(lambda: rejected() or count() == [1 + RECORDS], 20)
        promised(not rejected(), f"{rejected()} of {RECORDS} sound records were rejected while the registry forbade their schema")
        need(count() == [1 + RECORDS], "the records are neither stored nor rejected")


run(main)

#!/usr/bin/env python3
"""`baton load` compiles a table's `as` itself, so where its release reads the text otherwise, it stores other values than a topic does.

A topic keeps the formula that the broker compiled: with one of 0.3.0, `CAST(d AS DECIMAL(10, 1))` does not round, and the load's did.
Here a proxy stands in for the other release, and changes the text that the command is shown.
Promise: docs/reference/sql.md and CHANGELOG.md: computed columns keep their meaning until they are written again.
Cause: crates/cli/src/load/mod.rs, `with_formulas`.
Right: a load and an append of one event store one row.
"""
import http.client, http.server, threading

from harness import *


class Proxy(http.server.BaseHTTPRequestHandler):
    def forward(self):
        broker = http.client.HTTPConnection("127.0.0.1", 8888)
        broker.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        reply = broker.getresponse()
        body = reply.read().replace(b"n + 1", b"n + 2")
        self.send_response(reply.status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = forward

    def log_message(self, *_):
        pass


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        c.create("t", {"n": "long", "next": {"type": "long", "as": "n + 1"}})
        c.load("t", [{"__time": now_ms() - 2 * DAY, "n": 1}], "--url", f"http://127.0.0.1:{proxy.server_port}")
        rows = c.rows("SELECT next FROM t")
        promised(rows == [[2]], f"the stored formula gives 2, and the load stored {rows}")


run(main)

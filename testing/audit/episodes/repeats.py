"""Each request that changes something loses its first reply and is sent again, at once and then after the table has moved on.

Every copy must get the same reply, and the late one must have no second effect.
"""

import http.server
import json
import random
import threading
import time
import uuid

from .. import faults, questions, web
from ..data import HOUR
from ..table import now_ms
from ..waiting import wait
from .side_table import COLUMNS, SideTable, definite, require

LOAD_TIMEOUT_SECONDS = 20  # The cluster's `--load-timeout`.


class LoadTimedOut(Exception):
    """The cluster is so slow that it has rightly abandoned a load."""


def load_and_keep_upload(table, broker, lines):
    """Runs `baton load` through a proxy, and returns the file that it sent. The stored one has draws, and may not be uploaded again."""
    uploads = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.endswith("/files"):
                uploads.append(body)
            headers = {name: self.headers[name] for name in ("Idempotency-Key", "Content-Type") if name in self.headers}
            status, reply = web.call(broker, self.path, body, method=self.command, headers=headers)
            if status:
                reply = json.dumps(reply).encode()
                self.wfile.write(b"HTTP/1.1 %d \r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (status, len(reply), reply))

        do_GET = do_POST = do_DELETE = forward

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        ran = table.load(lines, f"http://127.0.0.1:{proxy.server_port}")
        proxy.shutdown()
    require(ran.returncode == 0, "recovers", f"a load failed: {ran.stderr}")
    return uploads[-1]


class Repeater:
    def __init__(self, nemesis, table):
        self.nemesis, self.cluster, self.rng, self.table = nemesis, nemesis.cluster, nemesis.rng, table
        self.hour = (now_ms() - 3 * HOUR) // HOUR * HOUR
        self.load_began = None
        self.counts = {}  # What the table was last seen to hold.

    def change(self, method, path, body=b"", meanwhile=None, keyed=True):
        """Makes the change, and returns its reply. `meanwhile` does what a second effect would undo."""
        how = dict(method=method, headers={"Idempotency-Key": str(uuid.uuid4())} if keyed else {})
        # The client gives up before, while or after the broker commits.
        web.call(self.rng.choice(self.cluster.brokers), path, body, timeout=self.rng.choice([.001, .01, .05, 5]), **how)
        if self.rng.random() < .25:
            self.nemesis.begin(faults.kill, self.cluster.of(self.rng.choice(["coordinator", "broker"])), 0).join()
        first = definite(self.cluster, path, body, **how)
        self.notice_timeout(path, first[0])
        require(first[0] in (200, 201, 202), "repeat-once", f"{method} {path}, sent again after a lost reply, got {first}")
        if meanwhile:
            meanwhile()
        late = definite(self.cluster, path, body, **how)
        if path.endswith("/files"):  # The end of a load is remembered, but the keys of its files last only as long as the load.
            self.notice_timeout(path, late[0])
        require(late == first, "repeat-once", f"{method} {path} got {first}, and its repeat {late}")
        self.nemesis.record.add("count", counts={"changes repeated after a lost reply": 1})
        return first[1]

    def notice_timeout(self, path, status):
        if status == 404 and "/loads/" in path and time.monotonic() > self.load_began + LOAD_TIMEOUT_SECONDS:
            self.expect(self.counts, "a load that is said to be abandoned")
            raise LoadTimedOut

    def expect(self, counts, after):
        self.counts = counts
        require((counted := self.table.counts()) == counts, "repeat-once", f"after repeats of {after}, {counted} are counted, not {counts}")

    def load(self, file, **options):
        loads, self.load_began = f"{self.table.path}/loads", time.monotonic()
        load = f"{loads}/{self.change('POST', loads, options)['load']}"
        self.change("POST", f"{load}/files", file)
        return load

    def loads(self):
        """The file to upload is one that `baton load` has made."""
        table = self.table
        number, lines = table.batch(100, self.hour)
        file = load_and_keep_upload(table, random.choice(self.cluster.brokers), lines)
        self.expect({number: 100}, "nothing")
        self.change("POST", f"{self.load(file)}/finish", dict(files=1), keyed=self.rng.random() < .5)
        self.expect({number: 200}, "a load")
        self.change("DELETE", self.load(file), keyed=self.rng.random() < .5)
        self.expect({number: 200}, "an abandoned load")
        replacement = self.load(file, replace=questions.interval([self.hour, self.hour + HOUR]))
        version = self.change("POST", f"{replacement}/finish", dict(files=1))["version"]
        self.expect({number: 100}, "a replacement")
        self.change("POST", f"{table.path}/rollback", dict(version=version))
        self.expect({number: 200}, "a rollback")
        require(not table.status()["loads"], "repeat-once", "a repeat has begun a second load")

    def events(self):
        table, counts = self.table, self.counts
        number, lines = table.batch(50)
        table.await_saved(self.change("POST", f"{table.path}/events?partition=0", b"\n".join(lines))["to"])
        table.append(*table.batch(10))
        self.expect(counts | {number: 50, number + 1: 10}, "an append")
        self.change("POST", f"{table.path}/delete", dict(where=f"batch >= {number}"), lambda: table.append(*table.batch(20)))
        self.expect(counts | {number + 2: 20}, "a deletion")

    def definition(self):
        table = self.table
        self.change("PUT", table.path, table.file | dict(indexes=["batch"]),
                    lambda: definite(self.cluster, table.path, table.file | dict(replicas=1), method="PUT"))
        require(definite(self.cluster, table.path)[1].get("replicas") == 1, "repeat-once", "a repeated update has undone a later one")
        table.file["columns"] = COLUMNS[:2]
        self.change("DELETE", table.path, meanwhile=table.create)
        require(definite(self.cluster, table.path)[0] == 200, "repeat-once", "a repeated drop has dropped the next table of that name")

    def drain(self):
        server = self.rng.choice(self.cluster.of("server"))
        path = f"/v1/nodes/{server.name}/drain"
        try:
            self.change("POST", path, meanwhile=lambda: self.change("DELETE", path))
            states = {node["name"]: node["state"] for node in wait("the status is known", self.nemesis.status)["nodes"]}
            require(not states[server.name].startswith("drain"), "repeat-once", "a repeated drain has drained the server again")
        finally:
            definite(self.cluster, path, b"", method="DELETE")


def repeat_all(nemesis):
    with SideTable(nemesis, "repeated", chunk="1h") as table:
        repeater = Repeater(nemesis, table)
        repeater.change("POST", "/v1/tables", table.file)
        try:
            repeater.loads()
        except LoadTimedOut:
            nemesis.record.add("count", counts={"repeated loads that timed out": 1})
        repeater.events()
        repeater.definition()
        repeater.drain()
    nemesis.recover()


KINDS = [(repeat_all,)]

"""A small table for one episode, whose rules differ from those of the judge's model. Its rows come in numbered batches."""

import contextlib
import itertools
import json
import random
import subprocess
import threading
import uuid

from .. import postgres, web
from ..table import now_ms
from ..waiting import wait

COLUMNS = [dict(name="__time", type="timestamp"), *[dict(name=name, type="long") for name in ("batch", "n", "v")]]
NUMBERS = itertools.count()


class Breach(Exception):
    """A broken promise that ends its episode. The run goes on."""

    def __init__(self, promise, what):
        super().__init__(what)
        self.promise = promise


def require(holds, promise, what):
    if not holds:
        raise Breach(promise, what)


def definite(cluster, path, body=None, **how):
    """Sends a request to any broker until the reply is a success or a refusal."""
    def attempt():
        status, reply = web.call(random.choice(cluster.brokers), path, body, **how)
        return 0 < status < 500 and status != 429 and (status, reply)

    return wait(f"{path} is answered", attempt)


def answer_in_a_storm(outcome):
    """The reply of a request's status and reply, or None if a fault has kept it from being answered."""
    status, reply = outcome
    is_fault = status in (0, 429) or status > 500 or status < 0 and reply["code"].startswith(postgres.FAULTS)
    return None if is_fault else reply


@contextlib.contextmanager
def in_a_storm(table, seconds, steps):
    """Starts a storm and gives its thread. Until the block ends, each of `steps` is repeated: a function and its further arguments."""
    def repeat(rng, step, *arguments):
        try:
            while not stop.wait(rng.uniform(.05, .5)):
                step(rng, *arguments)
        except Breach as breach:
            table.broken(breach.promise, breach)

    nemesis, stop = table.nemesis, threading.Event()
    threads = [nemesis.spawn(repeat, random.Random(table.values.random()), *step) for step in steps]
    storm = nemesis.spawn(nemesis.storm, seconds, nemesis.deal(nemesis.menu), nemesis.lengths)
    try:
        yield storm
    finally:
        stop.set()
        for thread in [storm, *threads]:
            thread.join()


class SideTable:
    """Leaving a `with` block drops the table, and records a `Breach` that ended the block."""

    def __init__(self, nemesis, purpose, **definition):
        self.nemesis, self.cluster = nemesis, nemesis.cluster
        self.name = f"{purpose}{next(NUMBERS)}"
        self.path = f"/v1/tables/{self.name}"
        self.file = dict(name=self.name, columns=COLUMNS, source=dict(partitions=1)) | definition
        self.values = random.Random(nemesis.rng.random())
        self.sums = []  # Of `v`, in each batch.

    def __enter__(self):
        return self

    def __exit__(self, _kind, error, _traceback):
        if isinstance(error, Breach):
            self.broken(error.promise, error)
        definite(self.cluster, self.path, method="DELETE")
        return isinstance(error, Breach)

    def broken(self, promise, what):
        self.nemesis.record.broken(promise, f"{self.name}: {what}")

    def change_cluster(self, path, body=None, method=None):
        """The reply to a change that must succeed. A copy that is sent after a lost reply gets the same one."""
        status, reply = definite(self.cluster, path, body, method=method, headers={"Idempotency-Key": str(uuid.uuid4())})
        require(status == 200, "honest-errors", f"{method or 'POST'} {path} {body} got {reply}")
        return reply

    def change(self, path, body, method=None):
        """The same for a path below the table's own."""
        return self.change_cluster(self.path + path, body, method)

    def create(self):
        status, reply = definite(self.cluster, "/v1/tables", self.file)
        if status not in (200, 201, 409):
            raise RuntimeError(f"{self.name} cannot be made: {reply}")

    def batch(self, size, time=None):
        """The new batch's number and lines."""
        number, time = len(self.sums), now_ms() if time is None else time
        values = [self.values.getrandbits(40) for _ in range(size)]
        self.sums.append(sum(values))
        return number, [json.dumps({"__time": time, "batch": number, "n": n, "v": v}).encode() for n, v in enumerate(values)]

    def append(self, number, lines):
        """Returns the batch's first offset, once it is saved."""
        status, reply = definite(self.cluster, f"{self.path}/events?partition=0&producer=p&sequence={number}", b"\n".join(lines))
        require(status == 200, "append-once", f"an append got {reply}")
        self.await_saved(reply["to"])
        return reply["from"]

    def await_saved(self, offset):
        wait("a batch is saved", lambda: definite(self.cluster, f"{self.path}/offsets")[1].get("0", {}).get("saved", 0) >= offset)

    def run(self, *arguments, url=None):
        """The finished command of `baton`."""
        url = url or f"http://{random.choice(self.cluster.brokers)}:{web.HTTP}"
        return subprocess.run([self.cluster.options.baton, *arguments, "--url", url], capture_output=True, text=True, env=self.cluster.env)

    def load_file(self, ending, content, *flags, url=None):
        file = self.cluster.dir / f"{self.name}.{ending}"
        file.write_bytes(content)
        ran = self.run("load", self.name, file, *flags, url=url)
        file.unlink()
        return ran

    def load(self, lines, url=None):
        return self.load_file("ndjson", b"\n".join(lines), "--holds", "events", url=url)

    def rows(self, sql, **how):
        status, reply = definite(self.cluster, "/v1/sql", dict(query=sql, **how))
        require(status == 200, "honest-errors", f"{sql} got {reply}")
        return reply["rows"]

    def counts(self):
        """The number of rows in each batch that has any."""
        return dict(self.rows(f"SELECT batch, COUNT(*) FROM {self.name} GROUP BY 1"))

    def segments(self):
        return [name for name, in self.rows(f"SELECT segment FROM sys.segments WHERE table_name = '{self.name}'")]

    def status(self):
        def attempt():
            return next((table for table in (self.nemesis.status() or {}).get("tables", []) if table["name"] == self.name), None)

        return wait("the status is known", attempt)

"""Tables of hostile events. A table's shape is drawn once, as a mix of the ways in which an event can be costly."""

import collections
import json

from .. import web
from ..data import DAY, HOUR, SECOND
from ..table import now_ms
from ..waiting import wait
from .sql import scale

MAX_LINE_BYTES = 2**20  # A longer line is rejected.
MAX_COLUMNS = 2000  # A wider table is refused.
MAX_EVENTS = 400_000
COUNTRIES = ["DEU", "FRA", "USA"]
BASE_TYPES = {"__time": "timestamp", "n": "long", "k": "long", "country": "string", "id": "string", "x": "double", "txt": "string"}
INVALID_LINES = [b"[" * 500_000, b'{"__time": 1, "n": ' + b"9" * 100_000 + b"}", b'{"__time": 1, "txt": "' + b"a" * MAX_LINE_BYTES + b'"}',
                 b'{"__time": "' + b"2" * 900_000 + b'"}', b'{"__time": 1, "k": "' + b"\\u00e9" * 100_000 + b'"}', b'{"a":' * 100_000]


def base_event(n, time):
    """The columns that every table has. They follow from the event's number, so that answers about them are known."""
    return {"__time": time, "n": n, "k": n % 1000, "country": COUNTRIES[n % 3], "id": f"{n * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128:032x}", "x": n % 4096 / 4}


def table_file(name, extra_types, **more):
    return dict(name=name, columns=[dict(name=column, type=kind) for column, kind in (BASE_TYPES | extra_types).items()], **more)


def draw_shape(rng):
    shape = dict(columns=0, fields=0, full_every=0, text_bytes=20, text_kind="unique", ignored_fields=0, invalid_share=0, spread_ms=SECOND)
    traits = dict(
        wide=lambda: dict(columns=scale(rng, 200, MAX_COLUMNS - len(BASE_TYPES)), fields=rng.choice([0, 0, 1, 5, 50]), full_every=rng.choice([0, 1000, 100_000])),
        long=lambda: dict(text_bytes=scale(rng, 1000, 1_000_000) // rng.choice([1, 1, 30]),
                          text_kind=rng.choice(["unique", "unique", "unique", "common prefix", "repeated", "escaped"])),
        ignored=lambda: dict(ignored_fields=scale(rng, 10, 20_000)),
        invalid=lambda: dict(invalid_share=rng.choice([.0002, .01])),
        scattered=lambda: dict(spread_ms=rng.choice([HOUR, 30 * DAY, 3000 * DAY])))
    for trait in [rng.choice(["wide", "long"])] + [trait for trait in traits if rng.random() < .2]:
        shape |= traits[trait]()
    return shape | dict(partitions=rng.choice([1, 2, 4, 16]), batch_bytes=scale(rng, 200_000, 30_000_000))


class HostileTable:
    def __init__(self, cluster, name, rng, shape, chunk):
        self.cluster, self.name, self.rng, self.shape = cluster, name, rng, shape
        kinds = rng.choice([["long"], ["string"], ["long", "string", "double", "boolean"]])
        self.extra_types = {f"e{i}": kinds[i % len(kinds)] for i in range(shape["columns"])}
        self.extra = list(self.extra_types)
        self.ignored = json.dumps({f"unknown{i}": [{"a": [i]}] for i in range(shape["ignored_fields"])})[1:-1]
        self.valid = self.invalid = self.bytes = self.batches = 0
        self.sent = [0] * shape["partitions"]
        self.present = collections.Counter()  # How many events have each of the extra columns.
        self.examples = []  # A few whole events, to be read back.
        sketches = ["COUNT(*)", "APPROX_COUNT_DISTINCT(id)", "APPROX_QUANTILE(x)"]
        layouts = dict(sort_by=[rng.choice(["txt", "id", "country"])], indexes=rng.sample(["txt", "id", "country"], 2),
                       summaries=[dict(by=[rng.choice(["txt", "id", "k"])], aggregates=sketches)])
        self.layout = {key: value for key, value in layouts.items() if rng.random() < .35} | dict(chunk=chunk)

    def create(self):
        file = table_file(self.name, self.extra_types, source=dict(partitions=len(self.sent)), **self.layout)
        status, reply = wait("the table is made", lambda: (said := web.call(self.cluster.brokers[0], "/v1/tables", file))[0] not in (0, 429, 503) and said)
        if status not in (200, 201, 409):
            raise RuntimeError(f"{self.name} cannot be made: {reply}")

    def text(self, n, room):
        length, kind = min(self.shape["text_bytes"], room), self.shape["text_kind"]
        if kind == "unique":
            return self.rng.randbytes(length // 2).hex()
        if kind == "escaped":
            return '\n"é😀' * (length // 22) + str(n)  # JSON takes 22 bytes for these four characters.
        return "a" * length + str(n if kind == "common prefix" else n % 5)

    def line(self):
        rng, shape, n = self.rng, self.shape, self.valid
        if rng.random() < shape["invalid_share"]:
            self.invalid += 1
            return rng.choice(INVALID_LINES)
        full = shape["full_every"] and (n + 1) % shape["full_every"] == 0
        columns = self.extra if full else rng.sample(self.extra, min(shape["fields"], len(self.extra)))
        values = dict(long=n * 1_000_003, string=f"v{n}", double=n / 2, boolean=n % 2 == 0)
        event = base_event(n, now_ms() - rng.randrange(shape["spread_ms"])) | {column: values[self.extra_types[column]] for column in columns}
        event["txt"] = self.text(n, MAX_LINE_BYTES - 1000 - 30 * len(columns) - len(self.ignored))
        self.valid += 1
        self.present.update(columns)
        if n & (n + 1) == 0 or n + 1 == shape["full_every"]:
            self.examples.append(event)
        return (json.dumps(event)[:-1] + (", " if self.ignored else "") + self.ignored + "}").encode()

    def append_batch(self, most_bytes):
        lines, size = [], 0
        while size < min(self.shape["batch_bytes"], most_bytes) and self.valid < MAX_EVENTS:
            lines.append(self.line())
            size += len(lines[-1]) + 1
        partition, body = self.batches % len(self.sent), b"\n".join(lines)
        path = f"/v1/tables/{self.name}/events?partition={partition}&producer=p&sequence={self.batches}"

        def attempt():
            status, reply = web.call(self.cluster.brokers[self.batches % len(self.cluster.brokers)], path, body)
            if 400 <= status < 429:
                raise TimeoutError(f"{self.name} refuses {len(lines)} lines of {size} bytes for good: {reply}")
            return status == 200

        wait("an append of hostile events is acknowledged", attempt)
        self.batches += 1
        self.bytes += size
        self.sent[partition] += len(lines)

    def checks(self, rng):
        """Queries with their right rows, which together show that every valid event is stored as it was sent."""
        columns = rng.sample(self.extra, min(len(self.extra), 20))
        counts = "".join(f", COUNT({column})" for column in columns)
        yield (f"SELECT COUNT(*), COUNT(DISTINCT n), MAX(n), COUNT(txt){counts} FROM {self.name}",
               [[self.valid, self.valid, self.valid - 1, self.valid] + [self.present[column] for column in columns]])
        for event in self.examples[-2:] + rng.sample(self.examples, 1):
            named = ["id", "txt", *columns, *[column for column in event if column in self.extra_types][:20]]
            selected = ", ".join(f"{column} AS c{i}" for i, column in enumerate(named))
            yield f"SELECT {selected} FROM {self.name} WHERE n = {event['n']}", [[event.get(column) for column in named]]

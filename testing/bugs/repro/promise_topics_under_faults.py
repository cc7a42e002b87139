#!/usr/bin/env python3
"""Records the answers of tables on Avro and Protobuf topics, while schemas, topics and formats change and nodes fail.

This is a check, not one bug: it exits with 0 if every promise held. Usage: promise_topics_under_faults.py [SEED [SECONDS]]
It tries B1, A1, A2, E1, K4, K5, K6, C15 and F10 of ../PROMISES.md. Producers keep adding, removing and reordering fields, and send
tombstones and cut records too. Nodes and Kafka are paused, nodes are killed, the registry fails, and the newest files go missing.
Each answer must count exactly the records below its offsets, and in the end every stored value must be the one that was sent.
"""
import collections, glob, random, struct, threading, uuid
from _durable import *
from _input import Registry, framed
from _life import millis

SEED, SECONDS = (int(it) for it in [*sys.argv[1:], *[random.randrange(10**6), 90][len(sys.argv) - 1:]])
FORMATS, COLOURS = ["json", "avro", "protobuf"], ["RED", "GREEN", "BLUE"]
TOPICS = {format: [f"{format}-{i}" for i in range(2)] for format in FORMATS}
TABLES = {"avro": ["avro"], "protobuf": ["protobuf"], "mixed": FORMATS}
ALWAYS, SOMETIMES = ["ts", "src", "part", "n"], ["v", "s", "x", "colour", "tags", "inner", "unread"]
COLUMNS = {"__time": {"type": "timestamp", "from": "ts"}, "src": "string", "part": "long", "n": "long", "v": "long", "s": "string", "x": "double",
           "colour": "string", "tags": "long[]", "deep": {"type": "long", "from": "inner.deep"}}
CENSUS = "SELECT src, part, COUNT(*), SUM(n), SUM(COALESCE(v % 1000003, 0)), SUM(COALESCE(deep, 0)), COUNT(colour), MAX(n) FROM {} GROUP BY 1, 2"

varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
zigzag = lambda n: varint(n << 1 ^ n >> 63)
text = lambda s: zigzag(len(s.encode())) + s.encode()
sized = lambda data: varint(len(data)) + data
AVRO = {  # Each field's type, and how its value is written.
    "ts": ({"type": "long", "logicalType": "timestamp-micros"}, lambda ms: zigzag(ms * 1000 + 999)), "src": ("string", text), "part": ("int", zigzag), "n": ("long", zigzag),
    "v": (["null", "long"], lambda v: b"\0" if v is None else b"\2" + zigzag(v)), "s": (["string", "null"], lambda s: b"\2" if s is None else b"\0" + text(s)),
    "x": ({"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2}, lambda x: zigzag(5) + round(x * 100).to_bytes(5, "big", signed=True)),
    "colour": ({"type": "enum", "name": "c", "symbols": COLOURS}, lambda c: zigzag(COLOURS.index(c))),
    "tags": ({"type": "array", "items": "long"}, lambda tags: b"".join(zigzag(-1) + zigzag(len(zigzag(t))) + zigzag(t) for t in tags) + b"\0"),
    "inner": ({"type": "record", "name": "i", "fields": [{"name": "deep", "type": "long"}]}, lambda inner: zigzag(inner["deep"])),
    "unread": ({"type": "map", "values": "float"}, lambda _: zigzag(1) + text("v") + bytes(5))}
PROTOBUF = {  # Each field's type, its wire type, and how its value is written.
    "ts": ("google.protobuf.Timestamp", 2, lambda ms: sized(b"\x08" + varint(ms // 1000) + b"\x10" + varint(ms % 1000 * 10**6 + 999_999))),
    "src": ("string", 2, lambda s: sized(s.encode())), "part": ("uint32", 0, varint), "n": ("sfixed64", 1, lambda n: struct.pack("<q", n)),
    "v": ("optional int64", 0, lambda v: varint(v % 2**64)), "s": ("google.protobuf.StringValue", 2, lambda s: sized(b"\x0a" + sized(s.encode()) if s else b"")),
    "x": ("double", 1, lambda x: struct.pack("<d", x)), "colour": ("Colour", 0, lambda c: varint(COLOURS.index(c))),
    "tags": ("repeated sint64", 2, lambda tags: sized(b"".join(map(zigzag, tags)))), "inner": ("Inner", 2, lambda inner: sized(b"\x08" + varint(inner["deep"] % 2**64))),
    "unread": ("fixed32", 5, lambda _: bytes(4))}


def register(registry, id, format, fields):
    if format == "avro":
        registry.add(id, {"type": "record", "name": "r", "fields": [{"name": name, "type": AVRO[name][0]} for name in fields]})
    elif format == "protobuf":
        listed = " ".join(f"{PROTOBUF[name][0]} {name} = {number};" for number, name in enumerate(fields, 1))
        registry.add(id, 'syntax = "proto3"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto"; '
                     f"message R {{ {listed} }} message Inner {{ int32 deep = 1; }} enum Colour {{ RED = 0; GREEN = 1; BLUE = 2; }}", schemaType="PROTOBUF")


def encode(id, format, record):
    if format == "avro":
        return framed(id, b"".join(AVRO[name][1](value) for name, value in record.items()))
    if format == "protobuf":
        written = [(number, *PROTOBUF[name][1:], value) for number, (name, value) in enumerate(record.items(), 1) if value is not None and (name, value) != ("colour", "RED")]
        return framed(id, b"\0" + b"".join(varint(number << 3 | wire) + write(value) for number, wire, write, value in written))
    return json.dumps(record).encode()


class Replies(dict):
    """The registry's replies. While there is a `failure`, every request gets that."""
    failure = None

    def get(self, *request):
        return self.failure or super().get(*request)


class Run(Cluster):
    def __init__(self):
        super().__init__(*SMALL, *"--brokers 2 --coordinators 2 --servers 3 --checkpoint-interval 400ms --seal-lag 5s --seal-rows 1500 --repair-grace 5s --merged-checkpoints 4".split())
        self.rng, self.over, self.registry, self.ids = random.Random(SEED), threading.Event(), Registry(), iter(range(1, 10**6))
        self.registry.replies = Replies()
        self.sent, self.answers, self.numbers, self.seen, self.crashes = collections.defaultdict(list), [], {}, collections.Counter(), []

    def thread(self, function, *args):
        def guarded(rng):
            try:
                function(rng, *args)
            except Exception:
                self.crashes.append(traceback.format_exc())
        thread = threading.Thread(target=guarded, args=(random.Random(self.rng.random()),), daemon=True)
        thread.start()
        return thread

    def produce(self, rng, format, topic, part):
        """A record's `n` is its offset. What is noted for it is its row, or what it must be counted as."""
        from confluent_kafka import Producer
        producer, sent, schemas = Producer({**self.kafka.config, "enable.idempotence": True, "compression.type": rng.choice(["none", "zstd", "lz4"])}), self.sent[topic, part], []
        while not self.over.wait(0.2):
            if not schemas or rng.random() < 0.03:
                fields = ALWAYS + rng.sample(SOMETIMES, rng.randrange(len(SOMETIMES) + 1))
                rng.shuffle(fields), schemas.append((next(self.ids), fields)), register(self.registry, schemas[-1][0], format, fields)
            for _ in range(rng.randrange(12)):
                (id, fields), dice = rng.choice(schemas[-3:]), rng.random()
                values = dict(ts=now_ms() - rng.randrange(2000), src=topic, part=part, n=len(sent), v=rng.choice([None, 0, rng.randrange(-2**63, 2**63)]), s=rng.choice([None, "", "é😀"]),
                              x=rng.randrange(-10**9, 10**9) / 100, colour=rng.choice(COLOURS), tags=[rng.randrange(-99, 99) for _ in range(rng.randrange(1, 4))],
                              inner={"deep": rng.randrange(-999, 999)}, unread=0)
                record = {name: values[name] for name in fields}
                payload = encode(id, format, record)
                sent.append("filtered" if dice < 0.01 else "rejected" if dice < 0.02 else {**record, **record.get("inner", {})})
                producer.produce(topic, None if dice < 0.01 else payload[:-1] if dice < 0.02 else payload, partition=part)
            producer.poll(0)
        need(producer.flush(60) == 0, "Kafka did not take the records")

    def definition(self, table, format, topics):
        columns = [{"name": name, **(kind if isinstance(kind, dict) else {"type": kind})} for name, kind in COLUMNS.items()]
        return dict(name=table, columns=columns, chunk="10s", source=dict(kafka=self.kafka.address, topics=topics, format=format, **{"registry": self.registry.url} if format != "json" else {}))

    def update(self, table, format, topics):
        headers, path = {"Idempotency-Key": str(uuid.uuid4())}, f"/v1/tables/{table}?leave_unread=true"
        status = need(until(lambda: (it := self.call(path, self.definition(table, format, topics), headers=headers, method="PUT")[0]) // 100 in (2, 4) and it, 180, 0.5), "an update had no outcome")
        self.seen[f"updates that got {status}"] += 1
        return status == 200

    def change_topics(self, rng, table):
        while not self.over.wait(rng.uniform(1, 7)):
            format = rng.choice(TABLES[table])
            self.update(table, format, rng.sample(TOPICS[format], rng.choice([1, 2])))

    def learn_numbers(self, table):
        for it in status_of(self, table).get("partitions", []):
            known = self.numbers.setdefault((table, str(it["partition"])), (it["topic"], it["topic_partition"]))
            promised(known == (it["topic"], it["topic_partition"]), f"A15: {table} had {known} where it now has {it}")

    def ask(self, rng, table):
        while not self.over.wait(0.25):
            status, reply = call(rng.choice(self.role("broker"))["url"] + "/v1/sql", dict(query=CENSUS.format(table), cache=rng.random() < 0.7, timeout_ms=10_000))
            promised(status in (0, 200, 429, 503, 504), f"A12: a query got {status} {reply}")
            self.seen[f"queries that got {status}"] += 1
            if status == 200:
                self.answers.append((table, reply))
                any((table, number) not in self.numbers for number in reply["as_of"]["offsets"][table]) and self.learn_numbers(table)

    def fault(self, rng):
        what, node, seconds = rng.choice(["kill"] * 4 + ["pause"] * 2 + ["registry", "kafka", "files", "files"]), rng.choice(self.nodes + self.role("ingester") * 2), rng.uniform(0.5, 6)
        self.seen[f"faults: {what}"] += 1
        if what == "kill":
            self.restart(node, wipe=node["role"] == "server" and rng.random() < 0.5)
        elif what in ("pause", "kafka"):
            node = node if what == "pause" else {"pid": self.kafka.pid}
            self.signal(node, signal.SIGSTOP), time.sleep(seconds), self.signal(node, signal.SIGCONT)
        elif what == "registry":
            self.registry.replies.failure = (rng.choice([401, 500, 503]), {"error_code": 50001, "message": "not now"})
            self.restart(rng.choice(self.role("ingester"))), time.sleep(seconds)
            self.registry.replies.failure = None
        else:  # The tails' newest files are nowhere, so they must be made again from Kafka, by the definitions that made them.
            [self.signal(it, signal.SIGKILL) for it in self.role("ingester")]
            aside, segments = tempfile.mkdtemp(dir=self.dir), f"{self.dir}/c/deep/segments"
            sh(f"cd {segments} && find . -type f -newermt '-6 seconds' -exec cp --parents {{}} {aside} \\; -delete", check=False)
            [self.restart(it) for it in self.role("ingester")], time.sleep(seconds + 3)
            sh(f"cp -rn {aside}/. {segments}", check=False)

    def drain(self, table, format):
        """Reads the format's topics to their ends."""
        need(until(lambda: self.update(table, format, TOPICS[format]), 60, 1), "the last update was refused")
        ends = lambda: {(it["topic"], it["topic_partition"]): it["offsets"]["saved"] for it in status_of(self, table).get("partitions", [])}
        wanted = {(topic, part): len(self.sent[topic, part]) for topic in TOPICS[format] for part in range(2)}
        promised(until(lambda: wanted.items() <= ends().items(), 120, 0.5), f"K6: {table} does not reach {wanted}: {status_of(self, table)}"[:3000])
        self.learn_numbers(table)

    def conduct(self):
        self.kafka = Kafka(self)
        [self.kafka.create(topic, 2) for topics in TOPICS.values() for topic in topics]
        for table, formats in TABLES.items():
            need(self.call("/v1/tables", self.definition(table, formats[0], TOPICS[formats[0]][:1]))[0] == 200, "a table was not created")
        threads = [self.thread(self.produce, format, topic, part) for format in FORMATS for topic in TOPICS[format] for part in range(2)]
        threads += [self.thread(work, table) for work in (self.ask, self.change_topics) for table in TABLES]
        end = time.time() + SECONDS
        while time.time() < end:
            time.sleep(self.rng.expovariate(0.5)), self.fault(self.rng)
        self.over.set(), [thread.join() for thread in threads]
        need(not self.crashes, self.crashes and self.crashes[0][-380:])
        [self.drain(table, format) for table, formats in TABLES.items() for format in formats]

    def censuses(self, source):
        """The source's row in an answer, at each offset."""
        census, rest = None, lambda v: abs(v) % 1000003 * (1 if v > 0 else -1)
        yield census
        for row in self.sent[source]:
            if isinstance(row, dict):
                added = [1, row["n"], rest(row.get("v") or 0), row.get("deep", 0), int("colour" in row)]
                census = [*source, *map(sum, zip(added, census[2:] if census else [0] * 5)), row["n"]]
            yield census

    def judge(self):
        reached, wrong, censuses = collections.Counter(), [], {source: list(self.censuses(source)) for source in self.sent}
        for table, reply in self.answers:
            offsets = {self.numbers[table, number]: offset for number, offset in reply["as_of"]["offsets"][table].items()}
            expected = sorted(filter(None, (censuses[source][offset] for source, offset in offsets.items())))
            if sorted(reply["rows"], key=str) != sorted(expected, key=str):
                wrong.append(f"A1 B1: at {offsets}, {table} gave {sorted(reply['rows'], key=str)} for {expected}")
            if any(offsets.get(source, 0) < offset for (name, source), offset in reached.items() if name == table):
                wrong.append(f"A2: {table} went back to {offsets}")
            reached.update({(table, source): offset - reached[table, source] for source, offset in offsets.items()})
        promised(not wrong, f"{len(wrong)} answers were wrong, first {wrong[:1]}"[:3000])
        for table, formats in TABLES.items():
            sent = [row for (topic, _), rows in self.sent.items() if topic.split("-")[0] in formats for row in rows]
            expected = collections.Counter(str([row.get(name) for name in ["ts", *list(COLUMNS)[1:]]]) for row in sent if isinstance(row, dict))
            got = collections.Counter(str([millis(t), *rest[:5], rest[5] if rest[5] is None else float(rest[5]), *rest[6:]]) for t, *rest in self.rows(f"SELECT {', '.join(COLUMNS)} FROM {table}"))
            promised(got == expected, f"K5 B1: {table} lacks {(expected - got).total()} rows such as {list(expected - got)[:2]}, and has {(got - expected).total()} such as {list(got - expected)[:2]}")
            counted, right = ({kind: count(kind) for kind in ("rejected", "filtered")} for count in (status_of(self, table).get, sent.count))
            promised(counted == right, f"E1 K4: {table} counts {counted} for {right}: {self.rows(f'SELECT reason, COUNT(*) FROM sys.rejected GROUP BY 1')}"[:1500])
            self.seen["rows compared"] += got.total()
        need(len(self.answers) > SECONDS, "too few queries were answered")


def main():
    print("seed", SEED, flush=True)
    with Run() as cluster:
        cluster.conduct(), cluster.judge()
        print(dict(sorted(cluster.seen.items())))


run(main)

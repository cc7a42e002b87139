"""Nested records are exploded, filtered and computed on during a storm, while the definition that does so keeps changing.

Then files of the tail are lost, and must be rebuilt by the definitions that made them. In a second storm the rejected records are
replayed. `shaping_model` says what is right.
"""

import collections
import contextlib
import random
import time
import uuid

from .. import faults, web
from ..data import MINUTE, SECOND
from ..model import millis
from ..table import now_ms
from ..waiting import wait
from . import shaping_model as model
from .side_table import Breach, SideTable, answer_in_a_storm, definite, in_a_storm, require

EVIDENCE = ["right answers from a table of shaped records", "records that gave many rows", "records that were filtered",
            "definitions that shaped rows", "tails that were rebuilt by an earlier definition", "rows of replayed records"]
STORM_SECONDS, REPLAY_STORM_SECONDS = 30, 8
REPLAYERS = 2
MOST_REPLAY_BATCHES = 20  # All rejected records fit in one.
ASKERS = 3
MOST_RECORDS_IN_A_BATCH = 40
LOSSES, UNHEARD_UPDATES = 2, 2
CUT_SECONDS = .6  # Longer than `--checkpoint-interval`, and too short for a node to be taken for dead.


class Clients:
    """They use one table, and write all that they send and get into `history`."""

    def __init__(self, nemesis, table, history):
        self.nemesis, self.cluster, self.table, self.history = nemesis, nemesis.cluster, table, history
        self.rng = random.Random(nemesis.rng.random())
        self.read_up_to = [0] * model.PARTITIONS
        self.replayed_batches, self.replayed_totals = [], []  # Each is a version and a number of rows.
        self.counts = collections.Counter()

    def append(self, rng, partition):
        records = self.history.records[partition]
        first = len(records)
        for _ in range(rng.randrange(1, MOST_RECORDS_IN_A_BATCH)):
            late = rng.choices([0, rng.randrange(5 * MINUTE)], [.98, .02])[0]
            records.append(model.new_record(rng, now_ms() - late, partition, len(records)))
        path = f"{self.table.path}/events?partition={partition}&producer=p{partition}&sequence={first}"
        _, reply = definite(self.cluster, path, b"\n".join(map(model.line, records[first:])), timeout=4)
        require([reply.get("from"), reply.get("to")] == [first, len(records)], "append-once", f"the records from {first} got {reply}")

    def as_of(self, reply):
        offsets = reply["as_of"]["offsets"].get(self.table.name, {})
        return reply["as_of"]["version"], [offsets.get(str(partition), 0) for partition in range(model.PARTITIONS)]

    def query(self, rng, sql):
        """The request and its reply, which is None if a fault has kept it from being answered."""
        request = dict(query=sql, cache=rng.random() < .7, summaries=rng.random() < .7, timeout_ms=20_000)
        return request, answer_in_a_storm(web.call(rng.choice(self.cluster.brokers), "/v1/sql", request))

    def ask(self, rng):
        history = self.history
        known = len(history.versions) - 1
        key, column = rng.choice(list(model.KEYS)), rng.choice(["total", "v", *(extra.name for extra in history.definitions[known].extras)])
        extra = history.definitions[known].extra(column)
        value = f"CAST({column} AS DOUBLE)" if extra and extra.type == "string" else column
        since = rng.choice([0, now_ms() - rng.choice([10 * SECOND, MINUTE])])
        where = f"WHERE __time >= MILLIS_TO_TIMESTAMP({since})" if since else ""
        request, reply = self.query(rng, f"SELECT {key}, COUNT(*), SUM(seq), SUM({value}), COUNT({value}) FROM {self.table.name} {where} GROUP BY 1")
        if reply and "rows" in reply:
            history.answers.append(model.Answer(*self.as_of(reply), key, column, since, reply["rows"], request))
        elif reply:
            has_changed = any(definition.extra(column) != extra for definition in history.definitions[known:])
            require(has_changed and reply.get("code") != "internal", "honest-errors", f"{request} got {reply}")

    def read(self, partition, first):
        sql = f"SELECT * FROM {self.table.name} WHERE part = {partition} AND seq >= {first}"
        status, reply = definite(self.cluster, "/v1/sql", dict(query=sql, cache=False))
        require(status == 200, "honest-errors", f"{sql} got {reply}")
        rows = [dict(zip((column["name"] for column in reply["columns"]), row)) for row in reply["rows"]]
        for row in rows:
            row["__time"] = millis(row["__time"])
            row |= {name: float(row[name]) for name in model.EXTRA_NAMES if row.get(name) is not None}  # It may have been widened to a string.
        return model.Reading(*self.as_of(reply), partition, first, rows)

    def read_new_rows(self, _rng, partition):
        """Each record's rows are read once, soon after they are saved. All later answers must agree with these."""
        reading = self.read(partition, self.read_up_to[partition])
        self.history.readings.append(reading)
        self.read_up_to[partition] = reading.offsets[partition]

    def define(self, definition):
        file = self.table.file | definition.table_file(self.history.definitions[-1])
        self.history.definitions.append(definition)
        self.history.versions.append(self.table.change("?confirm=true", file, "PUT")["version"])

    def redefine(self):
        self.define(self.history.definitions[-1].random_next(self.rng))

    def delete(self):
        """Only rows that have been read are deleted, or the model could not tell which definition made them."""
        partition, n = self.rng.randrange(model.PARTITIONS), self.rng.randrange(2)
        end = self.read_up_to[partition]
        first = max(0, end - self.rng.choice([20, 1000]))
        where = f"part = {partition} AND seq >= {first} AND seq < {end} AND n = {n}"
        version = self.table.change("/delete", dict(where=where))["version"]
        self.history.deletions.append(model.Deletion(version, partition, first, end, n))

    def offsets(self, which):
        reply = definite(self.cluster, f"{self.table.path}/offsets")[1]
        return [reply.get(str(partition), {}).get(which, 0) for partition in range(model.PARTITIONS)]

    def have_reached(self, which, offsets):
        return all(offset >= wanted for offset, wanted in zip(self.offsets(which), offsets))

    def update_unheard(self):
        """The ingesters learn of an update late, and by then have checkpoints by the old definition ready to commit. The update
        changes only where `v` is read from, so neither the source nor the number of columns gives it away."""
        cluster, start, last = self.cluster, self.nemesis.record.now(), self.history.definitions[-1]
        ingesters = cluster.of("ingester")
        links = [link for one in ingesters for other in cluster.of("coordinator") for link in ((one, other), (other, one))]
        for _ in faults.cut(cluster, links) if cluster.network.private else faults.pause(cluster, self.rng, ingesters):
            time.sleep(CUT_SECONDS)
            self.define(last.next(field=last.other_field()))
            self.ask(self.rng)  # Its offsets show how far the old definition was allowed to read.
        self.nemesis.record.add("fault", start, what="an update that ingesters do not hear of", nodes=[node.name for node in ingesters])
        self.nemesis.recover()

    def lose_tail(self):
        """Just after an update, every copy of the tail's files is lost. Deep storage gets them back only once the tail has been handed off."""
        record, ingesters = self.nemesis.record, self.cluster.of("ingester")
        before_the_update = self.offsets("saved")
        self.redefine()
        time.sleep(self.rng.uniform(0, 1.5))
        start, lost = record.now(), {}
        for _ in faults.empty_disk(self.cluster, self.rng, ingesters):
            published = self.table.segments()
            for file in faults.segments(self.cluster.deep):
                with contextlib.suppress(FileNotFoundError):
                    if file.name not in published and b"made_by" in (content := file.read_bytes()):
                        lost[file] = content
                        file.unlink()
            saved, had_earlier_rows = self.offsets("saved"), not self.have_reached("cut", before_the_update)
        try:
            wait("the lost tail has been rebuilt and handed off", lambda: self.have_reached("cut", saved))
        finally:
            for file, content in lost.items():
                faults.put_back(file, content)
            record.add("fault", start, what="lose a tail after an update", nodes=["deep", *(node.name for node in ingesters)])
        self.counts["tails that were rebuilt by an earlier definition"] += bool(lost) and had_earlier_rows
        self.nemesis.recover()

    def stream(self):
        """Returns what the table holds afterwards, once every answer has been held against that."""
        history, partitions = self.history, range(model.PARTITIONS)
        steps = [(self.ask,)] * ASKERS + [(step, partition) for step in (self.append, self.read_new_rows) for partition in partitions]
        with in_a_storm(self.table, STORM_SECONDS, steps) as storm:
            while storm.is_alive():
                time.sleep(self.rng.uniform(0, 2))
                self.rng.choice([self.redefine] * 3 + [self.delete])()
            self.nemesis.recover()
            for _ in range(LOSSES):
                self.lose_tail()
            for _ in range(UNHEARD_UPDATES):
                self.update_unheard()
        wait("all records are saved", lambda: self.have_reached("saved", map(len, history.records)))
        for partition in partitions:
            self.read_new_rows(None, partition)
        contents = model.Contents(history)
        for answer in history.answers:
            contents.check_answer(answer)
        self.check_all_rows(contents, "shaped")
        self.counts.update({"right answers from a table of shaped records": len(history.answers),
                            "records that gave many rows": sum(row["n"] == 1 for row in contents.rows),
                            "records that were filtered": self.table.status()["filtered"],
                            "definitions that shaped rows": len({row["made_by"] for row in contents.rows})})
        return contents

    def check_all_rows(self, contents, promise):
        for partition in range(model.PARTITIONS):
            contents.check_reading(self.read(partition, 0), promise)
        contents.check_counts(self.table.status())

    def replay_all(self):
        """Whether it came to the end. A batch is refused if another client's replay, or a merge, has taken its records."""
        body = {}
        for _ in range(MOST_REPLAY_BATCHES):
            status, reply = definite(self.cluster, f"{self.table.path}/replay", body, headers={"Idempotency-Key": str(uuid.uuid4())})
            require(status in (200, 409), "honest-errors", f"a replay got {reply}")
            if status == 409 or reply["done"]:
                return status == 200
            self.replayed_batches.append((reply["version"], reply["rows"]))
            body = dict(up_to=reply["up_to"])
        raise Breach("replay-once", f"a replay has not ended after {MOST_REPLAY_BATCHES} batches, the last of which got {reply}")

    def count_replayed_rows(self, rng):
        request, reply = self.query(rng, f"SELECT COUNT(*) FROM {self.table.name} WHERE made_by = {self.history.definitions[-1].number}")
        if reply:
            require("rows" in reply, "honest-errors", f"{request} got {reply}")
            self.replayed_totals.append((reply["as_of"]["version"], reply["rows"][0][0]))

    def replay(self, contents):
        """The new definition reads the other field and no extra column, so it accepts many of the records that were rejected."""
        last = self.history.definitions[-1]
        mended = last.next(field=last.other_field(), least=-500, extras=())
        self.define(mended)
        with in_a_storm(self.table, REPLAY_STORM_SECONDS, [(self.replay_later,)] * REPLAYERS + [(self.count_replayed_rows,)]) as storm:
            storm.join()
        self.nemesis.recover()
        wait("a replay comes to its end", self.replay_all)
        for version, total in self.replayed_totals:
            reported = sum(rows for committed_at, rows in self.replayed_batches if committed_at <= version)
            require(total == reported, "replay-once", f"version {version} has {total} replayed rows, but the replies by then add up to {reported}")
        contents.replay(mended)
        self.check_all_rows(contents, "replay-once")
        self.counts["rows of replayed records"] += sum(rows for _, rows in self.replayed_batches)

    def replay_later(self, rng):
        """The first replay takes nearly all records, so it should not come before the storm's first faults."""
        time.sleep(rng.uniform(1, REPLAY_STORM_SECONDS / 2))
        self.replay_all()


def shape(nemesis):
    history = model.History()
    with SideTable(nemesis, "shaped", chunk="10s", **history.definitions[0].table_file()) as table:
        table.create()
        clients = Clients(nemesis, table, history)
        clients.replay(clients.stream())
        nemesis.record.add("count", counts=clients.counts)


KINDS = [(shape,)]

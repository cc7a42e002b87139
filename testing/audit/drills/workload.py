"""The drills' tables and their clients. The load is light, so that no query has overload as an excuse."""

import json
import threading
import time
import uuid

import numpy as np

from .. import data, questions, web
from ..changes import Changer, deletion
from ..data import DAY, HOUR, MINUTE, SECOND
from ..episodes.side_table import definite
from ..table import Table, now_ms

STEP = 10 * SECOND  # Replacements are aligned to this, which is a multiple of every chunk length in use.
FIRST_PARTITIONS = 4  # A table grows from so many to `--partitions`.
QUERY_TIMEOUT_MS = 15_000  # Less than the drills' `--garbage-grace`.
CHANGE_IS_SENT = threading.Event()  # Set whenever a change is about to be sent, so that a fault can strike just then.


class GrowingTable(Table):
    """A table that gains partitions and columns while it is in use, and whose events crowd into the interval that is being changed."""

    is_drilled = True
    bad_share = .01
    batch_gap_seconds = .05, .35
    resend_share = .05
    append_timeout_seconds = 2  # Shorter than most faults, so that they provoke retries.
    query_timeout_ms = QUERY_TIMEOUT_MS
    load_timeout_seconds = 90

    def __init__(self, cluster, record, name, topics=None):
        """With `topics`, the table reads from Kafka."""
        self.topics, self.began = topics, now_ms() // MINUTE * MINUTE
        # Very late events and loads go to these minutes, which share hours, days and months.
        self.old_minutes = [self.began - days * DAY - hours * HOUR - minutes * MINUTE
                            for days in (0, 1, 40) for hours in (1, 2) for minutes in (0, 1, 2, 7)]
        self.focus = [self.began, self.began + MINUTE]  # The interval that is being changed.
        self.added_columns = []  # Those whose addition was acknowledged.
        self.filled_column = {}  # By `src`: the added column that its newest rows have a value for.
        self.open_partitions = FIRST_PARTITIONS  # Those that producers may write to.
        if topics:
            topics.create(name, FIRST_PARTITIONS)
        source = {} if topics else dict(source=dict(partitions=FIRST_PARTITIONS))
        super().__init__(cluster, record, name, STEP, "country", bool(topics), **source)

    def initial_file(self, source, sort_by):
        return super().initial_file(source, sort_by) | dict(chunk="2s")

    def produce(self, partition, rate, seed, stop):
        while partition >= self.open_partitions and not stop.wait(.1):
            pass
        super().produce(partition, rate, seed, stop)

    def record_definition(self):
        self.record.add("last definition", table=self.name, file=definite(self.cluster, f"/v1/tables/{self.name}")[1])

    def event_times(self, rng, n):
        now = now_ms()
        choices = [np.full(n, now), now - rng.integers(0, MINUTE, n), now + rng.integers(0, MINUTE, n), rng.integers(*self.focus, n),
                   rng.choice(self.focus, n) - rng.integers(0, 2, n),  # Just inside and just outside the edges.
                   rng.choice(self.old_minutes, n) + rng.integers(0, MINUTE, n)]
        return np.choose(rng.choice(len(choices), n, p=[.72, .08, .02, .08, .02, .08]), choices)

    def lines(self, rows):
        """Each row has its `seq` in the newest added column, and nothing in the other added ones."""
        lines = super().lines(rows)
        if not self.added_columns:
            return lines
        column, src = self.added_columns[-1], int(rows["src"][0])
        if self.filled_column.get(src) != column:
            self.filled_column[src] = column
            self.record.add("filled column", table=self.name, column=column, src=src, first_seq=int(rows["seq"][0]))
        return [line if row["bad"] else line[:-1] + b', "%s": %d}' % (column.encode(), row["seq"]) for line, row in zip(lines, rows)]


def ask(tables, host, rng, stop):
    """Asks one broker about five times a second. A question may be asked a few times over, so that caches are used."""
    while not stop.is_set():
        table = rng.choice(tables)
        q, via = draw_question(table, rng)
        for _ in range(rng.choice([1, 1, 4])):
            table.ask(q, host, via, cache=rng.random() < .6, summaries=rng.random() < .7, partial=via == "v1" and rng.random() < .5,
                      timeout=QUERY_TIMEOUT_MS)
            if stop.wait(rng.uniform(0, .4)):
                break


def draw_question(table, rng):
    """A question, and the protocol to ask it by."""
    now, kind = now_ms(), rng.choices(["listing", "druid-sql", "census", "other"], [1, 1, 3, 5])[0]
    if kind == "listing":
        start = rng.choice([now - 2 * SECOND, now - rng.randrange(MINUTE), rng.randrange(*table.focus)])
        return questions.listing(table.added_columns[-2:], window=[start, start + rng.randint(1, SECOND)]), "v1"
    window = rng.choice([questions.ALL_TIME, questions.ALL_TIME, table.focus,
                         [table.began - rng.choice([0, HOUR, 2 * DAY]), table.began + DAY],
                         [rng.choice(table.old_minutes) + rng.randrange(MINUTE), rng.randint(table.began, now)]])
    if kind == "druid-sql":
        return questions.census(window=window), "druid-sql"
    q = (rng.choice([questions.census(), questions.weighed_census()]) if kind == "census" else questions.draw(rng)) | dict(window=window)
    if rng.random() < .3:
        q |= dict(relative=True, window=[-rng.choice([3, 20, 90, 3 * 3600]) * SECOND, 0])
    return q, "v1"


class DrillChanger(Changer):
    """Makes every kind of change in turn, among them some that must be refused."""

    give_up_seconds = 40  # Longer than the longest pause of a drill.

    def __init__(self, table, rng):
        super().__init__(table, rng)
        self.path = f"/v1/tables/{table.name}"
        self.replacements = []  # Those that may be rolled back, oldest first.
        self.has_tried_every_kind = False

    def run(self, stop):
        steps = [self.add_rows, self.replace, self.undo, self.delete_some, self.update, self.replace, self.erase_country,
                 self.slow_empty_replace, self.undo, self.rival_replacements, self.bad_load, self.bad_update, self.delete_nothing]
        while True:
            for step in steps:
                window = self.choose_focus()
                if stop.wait(.7):  # Events crowd into the window meanwhile.
                    return
                step(window)
            if not self.has_tried_every_kind:
                steps.append(self.killed_replace)  # It comes only now, since its outcome can take long to learn.
                self.has_tried_every_kind = True
            self.rng.shuffle(steps)

    def choose_focus(self):
        """An interval that is old, or that reaches into the tail."""
        rng, table = self.rng, self.table
        old = rng.choice(table.old_minutes) + rng.randrange(0, MINUTE, STEP)
        start = rng.choice([old, now_ms() // STEP * STEP - rng.randrange(3) * STEP])
        table.focus = [start, start + rng.choice([1, 1, 2, 8]) * STEP]
        return table.focus

    def send_rows(self, *arguments, **options):
        CHANGE_IS_SENT.set()
        return super().send_rows(*arguments, **options)

    def post(self, verb, body):
        if body.get("interval") == questions.interval(questions.ALL_TIME):
            body = dict(where=body["where"])
        CHANGE_IS_SENT.set()
        return super().post(verb, body)

    def add_rows(self, window):
        return self.load(window, self.rng.choice([1, 50, 400]))

    def replace(self, window, is_killed=False):
        return self.remember(self.load(window, self.rng.choice([1, 50, 400]), replace=True, is_killed=is_killed))

    def killed_replace(self, window):
        self.replace(window, is_killed=True)

    def remember(self, replacement):
        """Returns the replacement if it was acknowledged. Only then is the version known that a rollback needs."""
        if replacement and replacement["version"]:
            self.replacements.append(replacement)
            return replacement
        return None

    def begin_replacement(self, window):
        status, reply = self.call("POST", "/loads", dict(replace=questions.interval(window)))
        return reply if status == 200 else None

    def finish_replacement(self, begun):
        return self.post(f"loads/{begun['load']}/finish", dict(files=0))

    def slow_empty_replace(self, window):
        """A replacement without rows that stays open for seconds. Events above its fence are sealed and compacted meanwhile."""
        marker = self.add_rows(window)  # If the reply is lost, the loss of these rows shows that the replacement was made.
        if marker and (begun := self.begin_replacement(window)):
            time.sleep(3)
            self.src += 1
            self.remember(self.make("replace", window, [], self.src, lambda: self.finish_replacement(begun),
                                    lambda before, after: marker["src"] not in after, fenced_at=begun["version"]))

    def undo(self, _window):
        """Rolls back the last replacement or the one before, whatever has changed since."""
        if not self.replacements:
            return
        made = self.replacements.pop(self.rng.choice([-1, -1, -min(2, len(self.replacements))]))
        self.table.focus = made["window"]
        if made["src"] in self.probe(made["window"], [])[1]:
            self.rollback(made)
        else:
            self.make("rollback", made["window"], [], made["src"], lambda: self.insist("rollback", dict(version=made["version"])), None)

    def insist(self, verb, body):
        """No query can show whether this change was made, so it is repeated with one key until a reply says."""
        CHANGE_IS_SENT.set()
        status, reply = definite(self.table.cluster, f"{self.path}/{verb}", body, headers={"Idempotency-Key": str(uuid.uuid4())})
        return "done" if status == 200 else "refused", reply.get("version"), json.dumps(reply)

    def delete_some(self, window):
        self.delete([window[0] + self.rng.choice([0, 1234]), window[1]], self.rng.choice([[], [["w", "=", 1]]]))

    def delete_nothing(self, window):
        where = [["v", "=", 5000]]  # No row has that value, but it lies within the bounds of many files.
        self.make("delete", window, where, None, lambda: self.insist("delete", deletion(window, where)), None)

    def erase_country(self, _window):
        self.delete(questions.ALL_TIME, [["country", "=", self.rng.randrange(8, 24)]])

    def update(self, _window):
        """Adds a column, adds a partition if there is room, and changes one other field."""
        table, rng = self.table, self.rng
        column, partitions = f"x{len(table.file['columns'])}", min(table.open_partitions + 1, table.partitions)
        file = table.file | dict(columns=table.file["columns"] + [dict(name=column, type="long")])
        if not table.topics:
            file["source"] = dict(partitions=partitions)
        elif not table.topics.grow(table.name, partitions):
            partitions = table.open_partitions
        summaries = data.table_file(table.name, STEP, {}, "country")["summaries"]
        file |= rng.choice([dict(chunk=rng.choice(["1s", "2s", "5s"])), dict(replicas=rng.choice([2, 3])),
                            dict(sort_by=rng.choice([["country"], ["uid"], ["src", "country"]])),
                            dict(summaries=rng.choice([summaries, summaries[:2]]))])
        table.file, start = file, table.record.now()  # Later updates build on this one, in case it was made without a reply.
        status, reply = self.call("PUT", "", file)
        table.record.add("redefined", start, table=table.name, file=file, status=status, **reply if status == 200 else dict(error=reply))
        if status == 200:
            table.added_columns.append(column)
            table.open_partitions = partitions

    def must_be_refused(self, what, outcome, said):
        """The model ignores such a change. So if it is made without a reply, the answers after it are found wrong."""
        self.table.record.add("forbidden", table=self.table.name, what=what, outcome=outcome, said=said)

    def rival_replacements(self, window):
        """Of two overlapping replacements that are open together, the second to finish must fail."""
        begun = self.begin_replacement([window[1] - STEP, window[1] + STEP])
        if self.replace(window) and begun:
            outcome, _, said = self.finish_replacement(begun)
            self.must_be_refused("the second of two overlapping replacements", outcome, said)
        if begun:
            self.call("DELETE", f"/loads/{begun['load']}")

    def bad_load(self, window):
        what, line = self.rng.choice([("a load with a broken line", b'{"__time": 12'),
                                      ("a replacement with a row outside its interval", b'{"__time": %d}' % window[1])])
        self.src += 1
        rows = data.generate(self.numbers, np.sort(self.numbers.integers(*window, self.rng.choice([1, 50, 400]))), self.src)
        outcome, _, said = self.send_rows(rows, window, last_line=line)
        self.must_be_refused(what, outcome, said)

    def bad_update(self, _window):
        """Drops a column or changes its type, without a confirmation."""
        columns = [column for column in self.table.file["columns"] if column["name"] != "uid"]
        columns += self.rng.choice([[], [dict(name="uid", type="string")]])
        status, reply = self.call("PUT", "", self.table.file | dict(columns=columns))
        outcome = "done" if status == 200 else "refused" if 400 <= status < 500 else "unknown"
        self.must_be_refused("an update that loses or reinterprets a column", outcome, json.dumps(reply))

    def call(self, method, route, body=None):
        return web.call(self.rng.choice(self.table.cluster.brokers), self.path + route, body, timeout=60, method=method)

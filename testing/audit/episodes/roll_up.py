"""Old days are rolled up during a storm, while late events, loads and deletions go on arriving for them.

The judge's model has every raw row for ever, so this has a table and a model of its own.
"""

import collections
import json
import random
import threading
import time

import numpy as np

from .. import questions, sampling, web
from ..data import DAY, HOUR, NULL
from ..model import millis
from ..table import now_ms
from ..waiting import wait
from .side_table import Breach, SideTable, definite, require

UNDO_SECONDS = 5
SETTINGS = [f"--expiry-undo={UNDO_SECONDS}s"]
RAW_DAYS, ALL_DAYS = 2, 8
STORM_SECONDS = 40
FORGETTING_STORM_SECONDS = 12
ASKERS = 4
# A batch has too few values to fill a theta sketch, so this is exact.
REACH = ["APPROX_COUNT_DISTINCT_DS_THETA", "v", None]
# Each answers something that the other cannot, so the loss of either shows.
SUMMARIES = [dict(by=["batch"], aggregates=["COUNT(*)", "SUM(v)", "MAX(v)", "DS_THETA(v)"]), dict(by=["batch", "n"], aggregates=["COUNT(*)", "SUM(v)"])]


class History:
    """Each batch's rows, and whether it counts. A batch that is in neither set is being changed, and may count whole or not at all."""

    def __init__(self, nemesis, table):
        self.record, self.table, self.rng = nemesis.record, table, random.Random(nemesis.rng.random())
        self.today = now_ms() // DAY * DAY
        self.rows, self.present, self.deleted = [], set(), set()
        self.counts, self.is_calm = collections.Counter(), False
        self.asking = []  # A lock for each asker, which it holds while its question is open.
        self.forgotten = {}  # For a value of `n`, whether the request to forget it has been answered.
        self.first_offsets = {}  # Of the streamed batches, whose draws follow from them.

    def new_batch(self):
        rng, first = self.rng, self.today - self.rng.randrange(2, ALL_DAYS + 1) * DAY
        rows = [(first + rng.randrange(2 * DAY), rng.randrange(20), rng.getrandbits(30)) for _ in range(rng.choice([1, 50, 2000]))]
        self.rows.append(rows)
        number = len(self.rows) - 1
        return number, [json.dumps({"__time": t, "batch": number, "n": n, "v": v}).encode() for t, n, v in rows]

    def stream(self):
        number, lines = self.new_batch()
        self.first_offsets[number] = self.table.append(number, lines)
        self.present.add(number)

    def load(self):
        number, lines = self.new_batch()
        status = self.table.load(lines).returncode
        if status in (0, 1):
            (self.deleted if status else self.present).add(number)

    def delete(self):
        """`batch` is a key of every summary, so closed days must allow this."""
        if len(self.present) > 3:
            number = self.rng.choice(sorted(self.present))
            self.present.remove(number)
            status, reply = definite(self.table.cluster, f"{self.table.path}/delete", dict(where=f"batch = {number}"))
            require(status == 200, "rolled-up", f"a deletion by a key of every summary got {reply}")
            self.deleted.add(number)
            self.counts["deletions from closed days"] += 1

    def delete_by_other_column(self):
        status, reply = definite(self.table.cluster, f"{self.table.path}/delete", dict(where="n = 3"))
        require(status >= 400, "rolled-up", f"a deletion by a column that one summary lacks got {reply}")

    def forget(self, value):
        """Only leaves may be left in the old days, since raw rows would be deleted. The rows go on counting, with `n` as null."""
        start, end = self.today - ALL_DAYS * DAY, self.today - RAW_DAYS * DAY
        interval = "/".join(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(edge // 1000)) for edge in (start, end))
        self.forgotten[value] = False
        status, reply = definite(self.table.cluster, f"{self.table.path}/delete", dict(where=f"n = {value}", interval=interval, forget=["n"]))
        require(status == 200, "rolled-up", f"forgetting a key of one summary got {reply}")
        self.rows = [[(t, None if n == value and start <= t < end else n, v) for t, n, v in rows] for rows in self.rows]
        self.forgotten[value] = True

    def ask(self, rng):
        unit = rng.choice([DAY, HOUR, HOUR, 1])
        window = sorted((self.today + DAY - rng.randrange((ALL_DAYS + 2) * DAY)) // unit * unit for _ in range(2))
        only, needs_rows = rng.choice([None, None, rng.randrange(20)]), rng.random() < .15
        with_max = only is None and rng.random() < .5
        q = questions.question("groups", ["batch"], [questions.COUNT, questions.SUM_V] + [["MAX", "v", None], REACH] * with_max, window=window,
                               where=[["n", "=", only]] * (only is not None) + [["v", ">=", 2**29]] * needs_rows)
        body = dict(query=questions.sql(self.table.name, q), cache=rng.random() < .5, summaries=rng.random() < .85,
                    allow_partial=rng.random() < .4, timeout_ms=20_000)
        present, deleted, is_calm = set(self.present), set(self.deleted), self.is_calm
        was_forgotten = self.forgotten.get(only)
        status, reply = web.call(rng.choice(self.table.cluster.brokers), "/v1/sql", body)
        all_rows = self.rows
        if only in self.forgotten and not was_forgotten:
            return  # The answer may be from before or after its value was forgotten.
        present &= self.present
        said = f"{body} got {json.dumps(reply)[:1500]}"

        answerable = window[0] >= now_ms() - RAW_DAYS * DAY or body["summaries"] and unit >= HOUR and not needs_rows
        if reply.get("code") == "rows_gone":
            require(not answerable and not body["allow_partial"] and reply.get("missing"), "rolled-up", said)
            self.counts["refusals as rows_gone"] += 1
        elif status != 200:
            require(status == 0 or status == 429 or status > 500, "honest-errors", said)
        else:
            missing = [(millis(gap["from"]), millis(gap["to"])) for gap in reply["missing"]]
            require(reply["complete"] != bool(missing) and (reply["complete"] or body["allow_partial"]), "partial", said)
            require(reply["complete"] or not (answerable and is_calm), "rolled-up", said)
            got = {number: tuple(figures) for number, *figures in reply["rows"]}
            for number in present | set(got):
                values = [v for t, n, v in all_rows[number] if window[0] <= t < window[1] and (only is None or only == n)
                          and (v >= 2**29 or not needs_rows) and not any(start <= t < end for start, end in missing)]
                right = (len(values), sum(values), *[max(values), len(set(values))] * with_max) if values and number not in deleted else None
                require(got.get(number) == right, "rolled-up", f"batch {number} has {got.get(number)}, not {right}: {said}")
            self.counts["right answers from a table that is rolled up"] += 1
            self.counts["right answers about a forgotten value"] += bool(was_forgotten)

    def estimate(self, rng):
        """Asks about streamed batches what no summary answers, which the samples that outlive the raw rows must."""
        present, deleted, is_calm, forgotten = set(self.present), set(self.deleted), self.is_calm, dict(self.forgotten)
        streamed = sorted((present | deleted) & set(self.first_offsets))
        if not streamed:
            return
        window = sorted(self.today + DAY - rng.randrange((ALL_DAYS + 2) * DAY) for _ in range(2))
        q = questions.question("groups", ["batch", "n"], [questions.COUNT, questions.SUM_V], window=window,
                               where=[["batch", "IN", streamed], ["v", ">=", 2**27]])
        body = dict(query=questions.sql(self.table.name, q), cache=rng.random() < .5, estimate=True, estimate_rows=rng.choice([100, 1000, 10**6]))
        status, reply = web.call(rng.choice(self.table.cluster.brokers), "/v1/sql", body)
        all_rows, said = self.rows, f"{body} got {reply.get('estimate')} {json.dumps(reply)[:1500]}"
        if status != 200:
            return require(status == 0 or status == 429 or status > 500, "rolled-up", said)
        if forgotten != self.forgotten or not all(forgotten.values()):
            return  # The answer may be from before or after a value was forgotten.
        (sample,) = [dict(level=0, weights=[])] if reply["exact"] else reply["estimate"]["samples"]
        for number in streamed:
            got = {n: [count, total] for batch, n, count, total in reply["rows"] if batch == number}
            if number in deleted or number in self.present or got:
                right = {} if number in deleted else self.estimate_of(number, all_rows[number], window, sample)
                require(got == right, "estimate", f"batch {number} has {got}, not {right}: {said}")
        self.counts["right estimates from leaves"] += is_calm and not reply["exact"] and bool(reply["rows"])
        self.counts["right estimates after values were forgotten"] += bool(forgotten) and not reply["exact"]

    def estimate_of(self, number, rows, window, sample):
        """A batch's count and sum by `n`."""
        columns = dict(zip(["__time", "n", "v"], np.array([(t, NULL if n is None else n, v) for t, n, v in rows]).T))
        columns["__draw"] = sampling.draws_of_events(self.table.name, 0, self.first_offsets[number] + np.arange(len(rows)))
        result = {}
        for (t, n, v), stands_for in zip(rows, sampling.by_row(sample, columns.get).tolist()):
            if stands_for and window[0] <= t < window[1] and v >= 2**27:
                count, total = result.get(n, (0, 0))
                result[n] = [count + stands_for, total + stands_for * v]
        return result

    def keep_asking(self, ask, seed, stop):
        rng, asking = random.Random(seed), threading.Lock()
        self.asking.append(asking)
        while not stop.wait(.05):
            try:
                with asking:
                    ask(rng)
            except Breach as breach:
                return self.record.broken(breach.promise, f"{self.table.name}: {breach}")

    def end_calm(self):
        """Returns once the questions that began in the calm have been answered, so that no fault can reach them."""
        self.is_calm = False
        for asking in self.asking:
            with asking:
                pass

    def only_leaves_are_left(self):
        """Whether no raw row is left in the days that must be closed."""
        q = questions.question("groups", [], [questions.COUNT], window=[self.today - ALL_DAYS * DAY, self.today - RAW_DAYS * DAY])
        body = dict(query=questions.sql(self.table.name, q), summaries=False, cache=False, allow_partial=True)
        reply = definite(self.table.cluster, "/v1/sql", body)[1]
        if reply.get("rows") not in ([[0]], []) or not reply["missing"]:
            return False
        # That answer also leaves out late raw rows in time that has a leaf. The status counts those.
        in_open_days = questions.sql(self.table.name, q | dict(window=[q["window"][1], questions.ALL_TIME[1]]))
        return [[self.table.status()["rows"]]] == self.table.rows(in_open_days, summaries=False, cache=False)


def roll_up(nemesis, keep):
    estimates = nemesis.cluster.options.estimates
    keep = keep | dict(sample=64) if estimates else keep
    with SideTable(nemesis, "rolled", chunk="10s", summaries=SUMMARIES, keep=keep) as table:
        table.create()
        history, stop = History(nemesis, table), threading.Event()
        for _ in range(3):
            history.load()
        wait("old days are closed", lambda: table.status().get("closed_before"))
        askers = [nemesis.spawn(history.keep_asking, ask, nemesis.rng.random(), stop) for ask in [history.ask] * ASKERS + [history.estimate] * estimates]
        storm = nemesis.spawn(nemesis.storm, STORM_SECONDS, nemesis.deal(nemesis.menu), nemesis.lengths)
        try:
            while storm.is_alive():
                history.rng.choice([history.stream, history.load] * 2 + [history.delete, history.delete_by_other_column])()
                time.sleep(history.rng.uniform(0, 1.5))
            nemesis.recover()
            wait("closed days have only leaves", history.only_leaves_are_left)
            history.is_calm = True
            time.sleep(5)  # The askers go on, over leaves alone.
            history.end_calm()
            storm = nemesis.spawn(nemesis.storm, FORGETTING_STORM_SECONDS, nemesis.deal(nemesis.menu), nemesis.lengths)
            for value in history.rng.sample(range(20), 8):
                history.forget(value)
                time.sleep(history.rng.uniform(0, 2))
            storm.join()
            nemesis.recover()
            wait("the leaves have been rewritten", lambda: not table.status()["masks"])
            history.is_calm = True
            time.sleep(3)
        finally:
            stop.set()
            for thread in [storm, *askers]:
                thread.join()
            nemesis.record.add("count", counts=history.counts)


KINDS = [(roll_up, dict(raw=f"{RAW_DAYS}d")), (roll_up, dict(raw=f"{RAW_DAYS}d", local="1d"))]

"""Loads, replacements, deletions and rollbacks of one table, one after the other.

A probe before and after each shows where its fence fell, and whether it happened if its reply did not say.
"""

import json
import random
import re
import subprocess
import time

import numpy as np

from . import data, questions, web
from .data import DAY, HOUR, LOADED, MINUTE, SECOND
from .table import now_ms
from .waiting import wait

# A change of unknown outcome that has not shown after this many seconds is taken never to happen. It is well above
# the longest fault of a storm. If it did show later, the audit would fail, not pass.
GIVE_UP_SECONDS, GIVE_UP_SECONDS_WITH_OUTAGES = 30, 90


def deletion(window, where):
    return dict(interval=questions.interval(window), **{"where": questions.sql_condition(*c) for c in where})


class Changer:
    give_up_seconds = GIVE_UP_SECONDS

    def __init__(self, table, rng):
        self.table, self.rng, self.numbers = table, rng, np.random.default_rng(rng.getrandbits(32))
        self.src = LOADED

    def history(self, rows):
        """Loads two dense hours and two thin days. Then makes a replacement and a deletion, so that even the shortest run has them."""
        now = now_ms()
        for window in [now - 2 * HOUR, now], [now - 2 * DAY, now - 2 * HOUR]:
            wait("history is loaded", lambda: self.load(window, rows // 2, clumps=40))
        start = (now - HOUR) // HOUR * HOUR
        wait("history is replaced", lambda: self.load([start, start + MINUTE], 2000, replace=True))
        wait("history is deleted", lambda: self.delete([start, start + HOUR], [["country", "=", 9]]))

    def bulk(self, rows):
        """Loads rows from five days ago to three, where only the widest windows reach."""
        start, step = now_ms() - 5 * DAY, 2 * DAY // 10
        for i in range(10):
            wait("the bulk is loaded", lambda: self.load([start + i * step, start + (i + 1) * step], rows // 10))

    def run(self, pace, stop):
        rng, chunk = self.rng, self.table.chunk
        erasure_gap = self.table.cluster.options.erasure_gap
        while not stop.wait(rng.expovariate(1 / pace)):
            if erasure_gap and rng.random() < pace / erasure_gap:
                self.erase()
            start = now_ms() - rng.randrange(rng.choice([5 * SECOND, 30 * SECOND, 5 * MINUTE, 2 * HOUR] * 3 + [5 * DAY]))
            ragged = [start, start + rng.randrange(SECOND, 40 * SECOND)]
            whole = [start - start % chunk, start - start % chunk + chunk * rng.randrange(1, 4)]
            kind = rng.choice(["load", "replace", "replace", "delete", "delete"])
            if kind == "load":
                self.load(ragged, rng.randrange(1, 4000), is_killed=rng.random() < .1)
            elif kind == "replace":
                made = self.load(whole, rng.randrange(1, 8000), replace=True, is_killed=rng.random() < .1)
                if made and made["version"] and rng.random() < .4 and not stop.wait(rng.uniform(0, 4)):
                    self.rollback(made)
            else:
                self.delete(*rng.choice([(ragged, [questions.condition(rng)]), ([start, start + 3 * SECOND], []),
                                         ([start - 10 * MINUTE, start + MINUTE], [["country", "=", rng.randrange(8, 24)]]),
                                         (ragged, [["skew", "=", 7919]]), (ragged, [["v", ">=", 500]])]))

    def erase(self):
        """Deletes a few rows from all time. Most files hold no match, so the broker's search must find each one that does."""
        rng = self.rng
        people = ["uid", "IN", [rng.randrange(-100_000, 400_000) for _ in range(rng.choice([2, 10, 300]))]]
        strings = [rng.choice(["flat", "skew"]), "IN", [rng.randrange(60_000) for _ in range(3)]]
        arriving = ["batch", "=", int(self.table.record.now()) + rng.randrange(-1, 2)]  # Some are saved during the search.
        if self.delete(questions.ALL_TIME, [rng.choice([people, people, strings, arriving])]):
            self.table.record.add("count", counts={"erasures from all time": 1})

    def load(self, window, n, replace=False, is_killed=False, clumps=None):
        self.src += 1
        times = self.numbers.integers(*window, n)
        if clumps:  # Without clumps of rows, there would be a file for each of thousands of chunks.
            starts = self.numbers.integers(window[0], window[1] - 20 * SECOND, clumps)
            times = self.numbers.choice(starts, n) + self.numbers.integers(0, 20 * SECOND, n)
        rows = data.generate(self.numbers, np.sort(times), self.src)
        self.table.record.rows(self.table.name, rows)
        timeout = self.rng.uniform(.001 if self.table.is_drilled else .05, .4) if is_killed else None
        made = self.make("replace" if replace else "load", window, [], self.src,
                         lambda: self.send_rows(rows, replace and window, timeout), lambda before, after: self.src in after)
        if made and self.table.cluster.options.estimates:
            self.read_draws(window, n)
        return made

    def read_draws(self, window, size):
        """Records the draws of the last load, before any other change can remove its rows."""
        def attempt():
            status, reply = web.call(random.choice(self.table.cluster.brokers), "/v1/sql", dict(query=sql, cache=False, summaries=False))
            return status == 200 and reply

        conditions = questions.sql_conditions(questions.census(window=window, where=[["src", "=", self.src], ["__draw", "<>", 0]]))
        sql = f"SELECT seq, __draw FROM {self.table.name} WHERE {' AND '.join(conditions)}"
        rows = wait("a load's draws are read", attempt)["rows"]
        self.table.record.add("draws", table=self.table.name, src=self.src, size=size,
                              positions=[seq for seq, _ in rows], draws=[draw for _, draw in rows])

    def delete(self, window, where):
        return self.make("delete", window, where, None, lambda: self.post("delete", deletion(window, where)),
                         lambda before, after: any(after.get(src, first + 1) > first for src, first in before.items()))

    def rollback(self, made):
        return self.make("rollback", made["window"], [], made["src"], lambda: self.post("rollback", dict(version=made["version"])),
                         lambda before, after: made["src"] not in after)

    def send_rows(self, rows, replace=None, timeout=None, last_line=None):
        """Runs `baton load`. Returns the outcome (done, refused or unknown), the version if it is done, and what was printed."""
        cluster = self.table.cluster
        file = cluster.dir / f"{self.table.name}.ndjson"
        file.write_bytes(b"\n".join(self.table.lines(rows) + [last_line] * bool(last_line)))
        binary = random.choice([cluster.options.baton] + [cluster.options.upgrade_from] * cluster.is_upgrading)
        argv = [binary, "load", self.table.name, file, "--holds", "events", "--url", f"http://{self.rng.choice(cluster.brokers)}:{web.HTTP}"]
        # The exporters read this table too, and these rows are not theirs.
        argv += ["--overwrite"] * bool(replace and cluster.options.long_queries and binary == cluster.options.baton and not cluster.is_upgrading)
        try:
            ran = subprocess.run(argv + (["--replace", questions.interval(replace)] if replace else []),
                                 capture_output=True, text=True, timeout=timeout or self.table.load_timeout_seconds, env=cluster.env)
        except subprocess.TimeoutExpired:
            return "unknown", None, "killed"
        finally:
            file.unlink()
        said = ran.stdout + ran.stderr
        if ran.returncode == 0:
            return "done", int(re.search(r"at version (\d+)", said)[1]), said
        return "refused" if ran.returncode == 1 else "unknown", None, said

    def post(self, verb, body):
        status, reply = web.call(self.rng.choice(self.table.cluster.brokers), f"/v1/tables/{self.table.name}/{verb}", body)
        refused = 400 <= status < 500 or reply.get("code") == "unavailable" or "ConnectionRefused" in reply.get("message", "")
        return "done" if status == 200 else "refused" if refused else "unknown", reply.get("version"), json.dumps(reply)

    def probe(self, window, where):
        """An answer about those rows, and the first `seq` that each `src` has there."""
        q = questions.question("probe", ["src"], [["MIN", "seq", None]], window=window, where=where)
        # In drills it may use caches and summaries, so that a stale one is caught right after each change.
        entry = self.table.insist(q, cache=self.table.is_drilled, summaries=self.table.is_drilled)
        return entry, dict(json.loads(entry["rows"]))

    def make(self, verb, window, where, src, send, shows, **facts):
        """Sends a change, and records it if it was made. Without a reply, `shows` tells that from the probes before and after."""
        before, firsts = self.probe(window, where)
        if verb == "delete" and shows and not firsts:
            return None
        start = self.table.record.now()
        outcome, version, said = send()
        self.table.record.add("sent", start, table=self.table.name, verb=verb, outcome=outcome, said=said,
                              **(dict(version=version) if version else {}))
        if outcome == "refused":
            return None
        options = self.table.cluster.options
        timeout = GIVE_UP_SECONDS_WITH_OUTAGES if options.outages or options.blackouts or options.s3_faults else self.give_up_seconds
        deadline, not_yet = time.monotonic() + timeout, before
        while True:
            last = time.monotonic() > deadline
            after, survivors = self.probe(window, where)
            if version or shows(firsts, survivors):
                break
            if last:
                return None
            not_yet = after
            time.sleep(.5)
        return self.table.record.add(
            "change", start, table=self.table.name, verb=verb, window=window, where=where, src=src, version=version,
            versions=[version, version] if version else [not_yet["version"] + 1, after["version"]],
            saved_before=before["offsets"], survivors=list(survivors.items()), **facts)


def with_column(file, **column):
    return dict(columns=file["columns"] + [dict(name=f"new{len(file['columns'])}", **column)])


def redefine(table, rng, pace, stop):
    """Changes how the table is kept, which must change no answer. So the model need not know whether it happened."""
    file = table.file
    while not stop.wait(rng.expovariate(1 / pace)):
        summaries = [dict(by=s["by"] + ["w"] * (rng.random() < .25),
                          aggregates=rng.sample(s["aggregates"], len(s["aggregates"]) - rng.randrange(2)))
                     for s in rng.sample(table.file["summaries"], rng.choice([2, 3, 4, 4]))]
        choices = [dict(summaries=summaries), dict(summaries=table.file["summaries"]), dict(replicas=rng.choice([2, 2, 3])),
                   dict(indexes=rng.sample(data.STRINGS, rng.randrange(3))),
                   dict(sort_by=rng.sample(data.STRINGS + ["uid"], rng.randrange(3))),
                   with_column(file, type=rng.choice(["long", "string"]))]
        if table.cluster.options.shaping and not table.cluster.is_upgrading:
            # The condition holds for every valid event. It needs `v`, so that an event with a wrong `v` is still rejected.
            condition = dict(source=file["source"] | dict(where=f"COALESCE(seq, v, 0) > -{rng.randrange(1, 1000)}"))
            shaped = [condition, with_column(file, type="long", **{"as": "seq + w"}), with_column(file, type=rng.choice(["string[]", "json", "date"]))]
            choices = choices + shaped if "where" in file["source"] else [condition]
        file, start = file | rng.choice(choices), table.record.now()
        status, reply = web.call(rng.choice(table.cluster.brokers), f"/v1/tables/{table.name}", file, method="PUT")
        table.record.add("redefined", start, table=table.name, file=file, status=status, **reply if status == 200 else dict(error=reply))

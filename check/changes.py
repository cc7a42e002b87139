"""Loads, replacements, rollbacks, deletions and changes of the table, one after another.

A change holds its interval until a witness, a query of just the rows that it concerns, has shown its fence. One whose
outcome is unknown may yet happen, so it holds its interval for longer and is witnessed again and again.
"""

import json
import re
import subprocess
import time

import events
import queries
from record import REFUSED, call, to_text, wall_ms
from workload import COLUMNS, MINUTE, SECOND, TABLE, USERS

DOUBT_SECONDS = 40  # Longer than any fault lasts.
STEP = 10 * SECOND  # A multiple of every chunk length used.
FIRST_PARTITIONS, MOST_PARTITIONS = 4, 6
ALL_TIME = (0, 2**42)
SUMMARY = {"by": ["src", "k"], "aggregates": ["COUNT(*)", "SUM(w)", "MAX(seq)"]}
ROUTE = f"/v1/tables/{TABLE}"


def outcome_of(code, reply):
    if code == 200:
        return {"outcome": "done", "version": reply["version"]}
    refused = code == REFUSED or 400 <= code < 500 or reply.get("code") == "unavailable"
    return {"outcome": "refused" if refused else "unknown", "reply": reply}


def span(interval):
    return "/".join(map(to_text, interval))


class Changer:
    def __init__(self, workload, log):
        self.workload, self.log, self.record = workload, log, workload.record
        self.rng, self.count = workload.random("changes"), 0
        self.holding, self.replacements = [], []
        self.partitions, self.producing = FIRST_PARTITIONS, 0
        self.table = {
            "name": TABLE, "columns": [{"name": name, "type": kind} for name, kind in COLUMNS.items()],
            "source": log.source(self.partitions), "chunk": "2s", "replicas": 2, "sort_by": ["k"], "summaries": [SUMMARY],
        }  # fmt: skip

    def create(self):
        self.log.grow(self.partitions)
        code, reply = self.call("POST", "/v1/tables", self.table)
        if code != 200:
            raise RuntimeError(f"the table was not created: {reply}")
        self.start_producers()

    def run(self):
        steps = [self.load, self.replace, self.rollback, self.delete, self.update, self.replace, self.erase]
        steps += [self.slow_replace, self.rollback, self.rivals, self.bad_load, self.killed_load, self.bad_update]
        while not self.workload.stopping.is_set():
            for step in steps:
                step(self.choose_interval())
                self.witness()
                if self.workload.stopping.is_set():
                    break
            self.rng.shuffle(steps)
        while any(change["outcome"] == "done" for change in self.holding):
            self.witness()
            time.sleep(0.2)

    def choose_interval(self):
        """An interval that is old, or that reaches into the tail."""
        old = self.rng.choice(self.workload.old_minutes) + self.rng.randrange(0, MINUTE, STEP)
        start = self.rng.choice([old, wall_ms() // STEP * STEP - self.rng.randrange(3) * STEP])
        self.workload.focus = (start, start + self.rng.choice([1, 1, 2, 8]) * STEP)
        time.sleep(0.7)
        return self.workload.focus

    def witness(self):
        for change in list(self.holding):
            query = {"shape": "witness", "window": change["interval"]} | change["where"]
            answer = queries.ask(self.workload, self.broker(), query, witness=change["id"])
            doubtful = change["outcome"] == "unknown" and answer["start"] < change["end"] + DOUBT_SECONDS
            if answer["code"] == 200 and not doubtful:
                self.holding.remove(change)

    def change(self, what, interval, make, where={}, **facts):
        """Records a change that `make` attempts, unless its interval is held."""
        if any(interval[0] < held["interval"][1] and held["interval"][0] < interval[1] for held in self.holding):
            return None
        self.count += 1
        name, start = f"{what}{self.count}", self.record.now()
        self.workload.changing.set()
        change = self.record.add("change", start, id=name, what=what, interval=interval, where=where, **facts, **make(name))
        if change["outcome"] != "refused":
            self.holding.append(change)
        if change["outcome"] == "done" and what == "replace":
            self.replacements.append(change)
        return change

    def load(self, interval):
        self.change("load", interval, lambda name: self.run_load(name, interval, replace=False))

    def replace(self, interval):
        return self.change("replace", interval, lambda name: self.run_load(name, interval))

    def killed_load(self, interval):
        self.change("replace", interval, lambda name: self.run_load(name, interval, patience=self.rng.uniform(0, 0.4)))

    def bad_load(self, interval):
        last = self.rng.choice(['{"__time": 12', json.dumps({"__time": interval[1]})])
        self.change("replace", interval, lambda name: self.run_load(name, interval, last=last), must_fail=True)

    def slow_replace(self, interval):
        """With no rows. Events above its fence are sealed and compacted while it is open."""

        def make(_):
            begun = self.begin(interval)
            time.sleep(3)
            return self.finish(begun)

        self.change("replace", interval, make)

    def rivals(self, interval):
        """Of two overlapping replacements that are open together, the second to finish must fail."""
        other = (interval[1] - STEP, interval[1] + STEP)
        begun, winner = self.begin(other), self.replace(interval)
        self.witness()
        if winner and winner["outcome"] == "done":
            self.change("replace", other, lambda _: self.finish(begun), must_fail=True)
        if begun:
            self.call("DELETE", f"{ROUTE}/loads/{begun['load']}")

    def rollback(self, _):
        if self.replacements:
            undone = self.replacements.pop(self.rng.choice([-1, -1, -min(2, len(self.replacements))]))
            self.workload.focus = undone["interval"]
            make = self.post("rollback", {"version": undone["version"]})
            self.change("rollback", undone["interval"], make, undoes=undone["id"])

    def delete(self, interval):
        interval = (interval[0] + self.rng.choice([0, 1234]), interval[1])
        where = self.rng.choice([{}, {"k": "b"}])
        request = {"interval": span(interval)} | ({"where": "k = 'b'"} if where else {})
        self.change("delete", interval, self.post("delete", request), where)

    def erase(self, _):
        user = self.rng.randrange(USERS)
        self.change("delete", ALL_TIME, self.post("delete", {"where": f"u = {user}"}), {"u": user})

    def update(self, _):
        column = f"x{len(self.table['columns'])}"
        self.table["columns"].append({"name": column, "type": "long"})
        if self.partitions < MOST_PARTITIONS and self.log.grow(self.partitions + 1):
            self.partitions += 1
        self.table["source"] = self.log.source(self.partitions)
        choices = {
            "chunk": ["1s", "2s", "5s"], "replicas": [2, 3], "sort_by": [["k"], ["u"], ["src", "k"]],
            "summaries": [[SUMMARY], [SUMMARY, {"by": ["k"], "aggregates": ["COUNT(*)", "SUM(w)"]}]],
        }  # fmt: skip
        field = self.rng.choice(list(choices))
        self.table[field] = self.rng.choice(choices[field])
        if self.put(self.table) == "done":
            self.workload.added_columns.append(column)
            self.start_producers()

    def bad_update(self, _):
        kept = [column for column in self.table["columns"] if column["name"] != "u"]
        retyped = self.rng.choice([[], [{"name": "u", "type": "string"}]])
        self.put(self.table | {"columns": kept + retyped}, must_fail=True)

    def start_producers(self):
        for partition in range(self.producing, self.partitions):
            self.workload.spawn(events.produce, self.workload, self.log, partition)
        self.producing = self.partitions

    def run_load(self, name, interval, replace=True, last="", patience=90):
        times = sorted(self.rng.randrange(*interval) for _ in range(self.rng.choice([1, 50, 400])))
        rows = [self.workload.row(self.rng, at, name, seq) for seq, at in enumerate(times)]
        file = self.workload.cluster.dir / "load.ndjson"
        file.write_text("".join(json.dumps(row) + "\n" for row in rows) + last)
        command = [self.workload.cluster.baton, "load", TABLE, str(file), f"--url=http://127.0.0.1:{self.broker().http}"]
        command += ["--replace", span(interval)] if replace else []
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=patience)
        except subprocess.TimeoutExpired:
            return {"rows": rows, "outcome": "unknown", "reply": "killed"}
        if result.returncode == 0:
            return {"rows": rows, "outcome": "done", "version": int(re.search(r"at version (\d+)", result.stdout)[1])}
        return {"rows": rows, "outcome": "refused" if result.returncode == 1 else "unknown", "reply": result.stderr}

    def begin(self, interval):
        code, reply = self.call("POST", f"{ROUTE}/loads", {"replace": span(interval)})
        return reply if code == 200 else None

    def finish(self, begun):
        if not begun:
            return {"outcome": "refused", "reply": "it did not begin"}
        result = outcome_of(*self.call("POST", f"{ROUTE}/loads/{begun['load']}/finish", {"files": 0}))
        return result | {"fenced_at": begun["version"]}

    def put(self, table, **facts):
        start, result = self.record.now(), outcome_of(*self.call("PUT", ROUTE, table))
        return self.record.add("update", start, table=table, **facts, **result)["outcome"]

    def post(self, route, request):
        return lambda _: outcome_of(*self.call("POST", f"{ROUTE}/{route}", request))

    def call(self, method, path, body=None):
        return call(self.broker().http, method, path, body, timeout=60)

    def broker(self):
        return self.rng.choice(self.workload.cluster.of("broker"))

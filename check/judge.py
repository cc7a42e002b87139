"""Holds a record against the promises. PROMISES.md says which check stands for which."""

from bisect import bisect_right
from collections import Counter, defaultdict

import short_lived
from exactness import Exactness, offsets_of

CHECKS = {
    "once": "every saved event counts exactly once",
    "version": "one complete version of each chunk; a change is whole or absent, and stays",
    "partial": "a partial answer was allowed, and lacks exactly the intervals that it names",
    "forwards": "answers never go backwards, on any broker",
    "expiry": "rows go only after their retention, dropped tables stay gone, aborted events never count",
    "appends": "a batch is appended once, whole, and a repeat gets the same reply",
    "refusals": "bad loads, rival replacements and lossy updates are refused",
    "available": "no query fails or is partial without a fault, or under a single one",
    "errors": "errors are the documented ones",
    "crashes": "no node ends by itself",
    "repair": "damage in deep storage is repaired from a good copy",
    "recovery": "after each fault the cluster is healthy, and in the end complete and settled",
    "coverage": "enough was answered and changed for the checks to mean something",
    "checker": "the checker itself ran without error",
    "fresh": "events are visible within 15 s while healthy (timing)",
    "resumes": "ingestion resumes within 5 s of a single kill or pause (timing)",
}
TIMINGS = {"fresh": 15, "resumes": 5}
ERRORS = {(429, "overloaded"), (503, "missing_data"), (503, "unavailable"), (504, "deadline")}
ONLY_COPY = ("log", "kafka", "s3")  # Ingestion cannot go on without these.


def verdict_of(answer):
    if answer["code"] != 200:
        return "error" if answer["code"] > 0 else "no reply"
    return "partial" if isinstance(answer["reply"], dict) and not answer["reply"]["complete"] else "complete"


class Judge:
    def __init__(self, entries):
        self.kinds, self.failures, self.worst = defaultdict(list), defaultdict(list), defaultdict(float)
        for entry in entries:
            self.kinds[entry["kind"]].append(entry)
        self.exactness = Exactness(self.kinds, self.fail)
        self.exactness.check()
        short_lived.check(self.kinds, self.fail)
        self.check_requests()
        self.check_availability()
        self.check_freshness()
        self.check_ending()

    def fail(self, check, entry, text):
        during = [f"{fault['name']} {' '.join(fault['hit'])}" for fault in self.faults_in(entry["start"], entry["end"])]
        self.failures[check].append(f"line {entry['line']}, at {entry['start']:.1f} s, during {during}: {text}")

    def faults_in(self, start, end):
        return [fault for fault in self.kinds["fault"] if fault["start"] <= end and start <= fault["end"]]

    def check_requests(self):
        for problem in self.kinds["problem"]:
            self.fail(problem["check"], problem, problem["text"])
        for ack in self.kinds["ack"]:
            if set(ack["offsets"]) != {ack["first"]}:
                self.fail("appends", ack, f"acknowledged at {ack['offsets']}, but {ack['first']} events came before")
        for change in self.kinds["change"] + self.kinds["update"]:
            if change.get("must_fail") and change["outcome"] == "done":
                self.fail("refusals", change, "it was accepted")

    def check_availability(self):
        for answer in self.kinds["answer"]:
            if verdict_of(answer) == "complete" or answer.get("sabotaged"):
                continue
            faults = self.faults_in(answer["start"], answer["end"])
            said = f"{answer['broker']} after {answer['end'] - answer['start']:.1f} s: {answer['code']} "
            said += str(answer["reply"].get("missing") or answer["reply"])
            if not any(self.excuses(fault, answer) for fault in faults):
                self.fail("available", answer, said)
            if verdict_of(answer) == "error" and (answer["code"], answer["reply"].get("code")) not in ERRORS:
                self.fail("errors", answer, said)

    @staticmethod
    def excuses(fault, answer):
        if fault["name"] == "rolling_restart":  # A broker that is stopping or starting takes no connections.
            return verdict_of(answer) == "no reply"
        return not fault["single"] or answer["broker"] in fault["hit"]

    def check_freshness(self):
        """How long before a query began was the oldest event that it lacks acknowledged?"""
        ends, times = defaultdict(list), defaultdict(list)
        for ack in self.kinds["ack"]:
            ends[str(ack["partition"])].append(ack["first"] + ack["count"])
            times[str(ack["partition"])].append(ack["end"])
        for answer in self.exactness.native:
            lacking = {p: bisect_right(ends[p], offsets_of(answer).get(p, 0)) for p in ends}
            since = min((times[p][at] for p, at in lacking.items() if at < len(ends[p])), default=answer["start"])
            faults, lag = self.faults_in(since, answer["start"]), answer["start"] - since
            if any(not fault["single"] or fault["hit"][0].startswith(ONLY_COPY) for fault in faults):
                continue
            if all(fault["name"] in ("kill", "pause", "long_pause") for fault in faults):
                check = "resumes" if faults else "fresh"
                self.worst[check] = max(self.worst[check], lag)
                if lag > TIMINGS[check]:
                    self.fail(check, answer, f"it lacks an event that was acknowledged {lag:.1f} s before")

    def check_ending(self):
        sent = {partition: len(events) for partition, events in self.exactness.model.log.items()}
        for answer in self.kinds["answer"]:
            if answer.get("final") and verdict_of(answer) != "complete":
                self.fail("recovery", answer, f"a last answer is not complete: {answer['code']}")
            elif answer.get("final") and any(offsets_of(answer).get(p) != end for p, end in sent.items() if end):
                self.fail("recovery", answer, f"a last answer has offsets {offsets_of(answer)} of {sent}")
        malformed = sum(events.count(None) for events in self.exactness.model.log.values())
        added = {c["name"] for u in self.kinds["update"] if u["outcome"] == "done" for c in u["table"]["columns"]}
        for ending in self.kinds["ending"]:
            if (rejected := sum(table["rejected"] for table in ending["status"]["tables"])) != malformed:
                self.fail("once", ending, f"{rejected} events are rejected, but {malformed} were malformed")
            if lost := added - {column["name"] for column in ending["table"]["columns"]}:
                self.fail("version", ending, f"the added columns {lost} are gone")
        answers, done = self.answers(), {c["what"] for c in self.kinds["change"] if c["outcome"] == "done"}
        if not self.kinds["ending"] or 2 * answers["complete"] < answers.total() or not {"load", "replace"} <= done:
            self.fail("coverage", self.kinds["begin"][0], f"answers {answers}, changes {done}, or no ending")

    def answers(self):
        return Counter(map(verdict_of, self.kinds["answer"]))

    def counts(self):
        def listed(counter):
            return f"{counter.total()} (" + ", ".join(f"{n} {name}" for name, n in sorted(counter.items())) + ")"

        def fate(change):
            if change["outcome"] != "unknown":
                return f"{change['what']} {change['outcome']}"
            return "unknown and " + ("made" if change["id"] in self.exactness.committed else "not made")

        yield "faults: " + listed(Counter(fault["name"] for fault in self.kinds["fault"]))
        yield f"events: {sum(ack['count'] for ack in self.kinds['ack'])}, with {len(self.kinds['retry'])} batches retried"
        yield "changes: " + listed(Counter(map(fate, self.kinds["change"])))
        yield "table updates: " + listed(Counter(update["outcome"] for update in self.kinds["update"]))
        yield "answers: " + listed(self.answers())
        yield "answers of the short-lived table, by status: " + listed(Counter(a["code"] for a in self.kinds["short answer"]))
        yield "longest wait to be visible: {fresh:.1f} s healthy, {resumes:.1f} s after a kill or pause".format_map(self.worst)

"""Holds every answer against the model, at the answer's own version and offsets (promises 1, 2, 5 and 6)."""

from bisect import bisect_left
from collections import Counter
from itertools import combinations
from math import inf

from model import Model, windows


def rows_of(answer):
    if answer["query"]["shape"] == "druid":
        return [row[:3] for row in answer["reply"]]
    return [row[:3] if answer["query"]["shape"] == "witness" else row for row in answer["reply"]["rows"]]


def version_of(entry):
    return entry["reply"]["as_of"]["version"] if entry["kind"] == "answer" else entry.get("version", 0)


def offsets_of(entry):
    return entry["reply"]["as_of"]["offsets"].get("events", {}) if entry["kind"] == "answer" else {}


def highest(*offsets):
    return {partition: max(each.get(partition, 0) for each in offsets) for partition in set().union(*offsets)}


class Exactness:
    def __init__(self, kinds, fail):
        self.fail, self.changes = fail, sorted(kinds["change"], key=lambda change: change["start"])
        self.model = Model(kinds["send"], self.changes)
        answers = [answer for answer in kinds["answer"] if answer["code"] == 200]
        self.druid = [answer for answer in answers if answer["query"]["shape"] == "druid"]
        self.native = sorted((answer for answer in answers if answer["query"]["shape"] != "druid"), key=version_of)
        self.versions = [version_of(answer) for answer in self.native]
        # What clients knew by each moment: the newest version, and the furthest offsets.
        self.ends, self.known = [-inf], [(0, {})]
        for entry in sorted(self.native + kinds["change"] + kinds["update"], key=lambda entry: entry["end"]):
            version, offsets = self.known[-1]
            self.ends.append(entry["end"])
            self.known.append((max(version, version_of(entry)), highest(offsets, offsets_of(entry))))
        self.by_start = sorted(self.native, key=lambda answer: answer["start"])
        self.starts = [answer["start"] for answer in self.by_start]
        self.committed = {}  # By change: it was committed after the first version, and by the second.

    def check(self):
        for change in self.changes:
            self.resolve(change)
        for answer in self.native:
            self.check_order(answer)
        earliest = [(self.known_at(answer["start"])[0], answer) for answer in self.druid]
        for version, answer in sorted([*zip(self.versions, self.native), *earliest], key=lambda pair: pair[0]):
            (self.check_druid if answer["query"]["shape"] == "druid" else self.check_native)(answer, version)

    def known_at(self, time):
        return self.known[bisect_left(self.ends, time) - 1]

    def offsets_around(self, version):
        """The offsets of the last answer before a version, and of the first one from it on."""
        at = bisect_left(self.versions, version)
        return [offsets_of(self.native[i]) if 0 <= i < len(self.native) else {} for i in (at - 1, at)]

    def resolve(self, change):
        """Learns from a change's witnesses whether it happened and where its fence is, within what is allowed."""
        if change["outcome"] == "refused":
            return
        after, least = self.known_at(change["start"])
        for witness in (answer for answer in self.native if answer.get("witness") == change["id"]):
            if change["outcome"] == "unknown":
                self.model.move_to(offsets_of(witness), set(self.committed))
                if not self.difference(witness):
                    after = version_of(witness)
                    continue
            by = change.get("version", version_of(witness))
            after = by - 1 if "version" in change else after
            if change["what"] == "delete" or "fenced_at" in change:
                least = highest(least, self.offsets_around(change.get("fenced_at", after + 1))[0])
            most = self.offsets_around(change.get("fenced_at", by))[1]
            survivors = {src[1:]: first for src, _, _, first in witness["reply"]["rows"]}
            fence = {p: max(least.get(p, 0), min(survivors.get(p, inf), end)) for p, end in most.items()}
            self.model.define(change, fence)
            self.committed[change["id"]] = [after, by]
            return
        if change["outcome"] == "done":
            self.fail("recovery", change, "no query of its rows was ever answered")

    def check_order(self, answer):
        version, offsets = self.known_at(answer["start"])
        own = offsets_of(answer)
        if version_of(answer) < version or (own and highest(own, offsets) != own):
            self.fail("forwards", answer, f"{answer['reply']['as_of']} after version {version} and offsets {offsets}")
        first_of_version = offsets_of(self.native[bisect_left(self.versions, version_of(answer))])
        if own != first_of_version:
            self.fail("forwards", answer, f"one version with offsets {own} and {first_of_version}")
        if any(end > len(self.model.log[partition]) for partition, end in own.items()):
            self.fail("once", answer, f"offsets {own} that were never sent")

    def check_native(self, answer, version):
        reply = answer["reply"]
        if reply["complete"] == bool(reply["missing"]) or not (reply["complete"] or answer["request"]["allow_partial"]):
            self.fail("partial", answer, f"complete is {reply['complete']}, with missing {reply['missing']}")
        for change in self.explain(answer, offsets_of(answer), version, version):
            self.committed[change][1] = version  # Once seen, it stays.

    def check_druid(self, answer, version):
        """It states no version or offsets, so it must be right for some between what came before and after it."""
        seen = {src[1:]: last + 1 for src, _, _, last in answer["reply"] if src not in self.model.loaded}
        later = self.by_start[bisect_left(self.starts, answer["end"]) :][:1]
        if later and highest(seen, offsets_of(later[0])) != offsets_of(later[0]):
            self.fail("forwards", later[0], f"it lacks events that line {answer['line']} counted")
        offsets = highest(seen, self.known_at(answer["start"])[1])
        self.explain(answer, offsets, version, version_of(later[0]) if later else inf)

    def explain(self, answer, offsets, earliest, latest):
        """Finds the fewest changes of uncertain version that make the answer right, or fails it."""
        certain = {change for change, (_, by) in self.committed.items() if by <= earliest}
        possible = [change for change, (after, by) in self.committed.items() if after < latest and earliest < by]
        for count in range(min(len(possible), 4) + 1):
            for chosen in combinations(possible, count):
                self.model.move_to(offsets, certain | set(chosen))
                if not self.difference(answer):
                    return chosen
        self.model.move_to(offsets, certain)
        lacking, extra = self.difference(answer)
        if isinstance(answer["reply"], dict) and not answer["reply"]["complete"]:
            check = "partial"
        else:
            check = "version" if any(row[0] in self.model.loaded for row in lacking + extra) else "once"
        self.fail(check, answer, f"{answer['request']['query']}: lacks {lacking[:4]}, has instead {extra[:4]}")
        return ()

    def expected(self, answer):
        reply = answer["reply"] if isinstance(answer["reply"], dict) else {"as_of": {"now": None}, "missing": []}
        return self.model.answer(answer["query"], list(windows(answer["query"], reply["as_of"]["now"], reply["missing"])))

    def difference(self, answer):
        right, given = (Counter(map(tuple, rows)) for rows in (self.expected(answer), rows_of(answer)))
        return right != given and (list(right - given), list(given - right))

"""Holds the record against the model.

An admin's answer names its version and offsets. A tenant's names only its version, whose offsets other replies have usually given. If none has,
the catalog's commits give them. An answer without a version must be right for one between its question and its reply.
"""

import bisect
import collections
import itertools
import multiprocessing

from . import checkpoints
from .model import Model, State, build
from .questions import QUESTIONS, VIEW

JUDGES = 4
RIGHT, WRONG = "right", "wrong"
# Each makes the model's SQL wrong. An answer that comes of it is put in place of a right one, and must be found.
PLANTS = {
    "a repeat counts": ("AND NOT is_repeat", ""),
    "an event beyond the offsets counts": ("is_repeat AND place <", "is_repeat AND place <="),
    "a key's former row shows": ("AND until >=", "AND until + 5 >="),
    "a hidden row shows": ("AND gone >", "AND gone + 1 >"),
    "a load is missing": ("AND born <=", "AND born <"),
    "another tenant's campaign shows": ("all_campaigns WHERE tenant =", "all_campaigns WHERE tenant >="),
    "another view is read": ("WHERE region <>", "WHERE region + 1 <>"),
    "a period starts a second late": ("e.__time >= TIMESTAMP", "e.__time - INTERVAL 1 SECOND >= TIMESTAMP"),
}
JUDGE = None  # Of this process.


class Timeline:
    """What is known of each version."""

    def __init__(self, entries):
        self.changes = {thing: [it for it in entries if it.get("thing") == thing] for thing in ("events", "names", "view")}
        self.saved = {table: {it["at"]: it["saved"][table] for it in entries if table in it.get("saved", {})} for table in ("events", "campaigns")}
        self.versions = {table: sorted(saved) for table, saved in self.saved.items()}
        self.between = {}  # The possible offsets of a table at a version that no reply has given them for.
        versioned = [it for it in entries if "at" in it]
        self.ended, self.started = (sorted(versioned, key=lambda it, edge=edge: it[edge]) for edge in ("end", "start"))
        self.highest = [0, *itertools.accumulate((it["at"] for it in self.ended), max)]
        self.lowest = [*itertools.accumulate((it["at"] for it in reversed(self.started)), min, initial=self.highest[-1])][::-1]

    def before(self, entry):
        return self.highest[bisect.bisect_left(self.ended, entry["start"], key=lambda it: it["end"])]

    def after(self, entry):
        return self.lowest[bisect.bisect_right(self.started, entry["end"], key=lambda it: it["start"])]

    def fill_gaps(self, commits):
        """Learns the offsets of the versions between those that replies have given, and yields a finding where it cannot."""
        for table, saved in self.saved.items():
            for earlier, later in itertools.pairwise(self.versions[table]):
                unseen = range(earlier + 1, later)
                made = [commits[version] for version in [*unseen, later]]
                partitions = [checkpoints.offsets_after_each(made, part, *ends) for part, ends in enumerate(zip(saved[earlier], saved[later], strict=True))]
                if None in partitions:
                    yield "one-version", self.started[0], f"no checkpoints lead {table} from {saved[earlier]} at version {earlier} to {saved[later]} at {later}"
                    continue
                for nth, version in enumerate(unseen):
                    self.between[table, version] = list(itertools.product(*(offsets[nth] for offsets in partitions)))

    def offsets(self, answer, table, version):
        """Those that the table may have had."""
        saved = self.saved[table]
        if answer["asked"] == "stream" or f"{{{table}}}" not in QUESTIONS[answer["asked"]].replace("{view}", VIEW):
            version = self.versions[table][-1]
        return [tuple(saved[version])] if version in saved else self.between.get((table, version), [])

    def states(self, answer):
        """Those that the answer may have seen."""
        states = []
        for version in [answer["at"]] if "at" in answer else range(self.before(answer), self.after(answer) + 1):
            counts = [range(sum(it["at"] <= version for it in made), sum(it["least"] <= version for it in made) + 1) for made in self.changes.values()]
            states += itertools.starmap(State, itertools.product(*(self.offsets(answer, table, version) for table in self.saved), *counts))
        return list(dict.fromkeys(states))

    def check_order(self):
        for entry in self.started:
            if entry["at"] < self.before(entry):
                yield "never-backwards", entry, f"version {entry['at']} after {self.before(entry)}"
            if any(offsets != self.saved[table][entry["at"]] for table, offsets in entry.get("saved", {}).items()):
                yield "one-version", entry, f"version {entry['at']} also had other offsets than {entry['saved']}"
        for table, saved in self.saved.items():
            for earlier, later in itertools.pairwise(self.versions[table]):
                if any(map(int.__gt__, saved[earlier], saved[later])):
                    yield "never-backwards", self.started[0], f"{table} had {saved[earlier]} at version {earlier}, and {saved[later]} at {later}"


class Judge:
    def __init__(self, timeline, path, raw):
        self.timeline, self.model = timeline, Model(path, raw, timeline.changes["view"])

    def verdict(self, answer):
        """With what the model says in the first state."""
        states = self.timeline.states(answer)
        if any(self.model.answer(answer, state) == answer["got"] for state in states):
            return RIGHT, None
        return WRONG, self.model.answer(answer, states[0]) if states else "that of any known offsets"

    def finds(self, flaw, answers):
        for answer in answers:
            states = self.timeline.states(answer)
            if "at" in answer and len(states) == 1 and (got := self.model.answer(answer, states[0], flaw)) != answer["got"]:
                return self.verdict(answer | {"got": got})[0] == WRONG
        return False


def start_judge(*arguments):
    global JUDGE
    JUDGE = Judge(*arguments)


def verdict(answer):
    return JUDGE.verdict(answer)


def check_episode(directory, entries, counts):
    timeline, names = Timeline(entries), entries[0]["names"]
    answers = [entry for entry in entries if entry["what"] == "answer"]
    if not answers:
        return
    path, repeats = build(directory, names, timeline.changes)
    counts["together: repeats to be dropped"] += repeats
    yield from timeline.check_order()
    yield from timeline.fill_gaps(checkpoints.read_commits(directory, names["events"]))
    counts["together: answers at offsets that only the commits gave"] += sum(("events", answer.get("at")) in timeline.between for answer in answers)
    for end in (entry for entry in entries if entry["what"] == "end" and entry["duplicates"] != repeats):
        yield "repeats-dropped", end, f"the status counts {end['duplicates']} duplicates, not {repeats}"
    with multiprocessing.get_context("fork").Pool(JUDGES, start_judge, (timeline, path, names["raw"])) as pool:
        verdicts = pool.map(verdict, answers, 20)
    for answer, (found, right) in zip(answers, verdicts, strict=True):
        who = "admins" if answer["tenant"] is None else "tenants"
        counts.update(f"together: {found} answers{how}" for how in ["", f" by {answer['via']}", f" to {who}", f" of {answer['asked']}"])
        if found == WRONG:
            yield "exact", answer, f"{answer['asked']} by {answer['via']} at {answer['host']} gave {answer['got']}, not {right}"
    judge, sound = Judge(timeline, path, names["raw"]), [answer for answer, (found, _) in zip(answers, verdicts, strict=True) if found == RIGHT]
    for plant, flaw in PLANTS.items():
        counts[f"together: found the plant that {plant}"] += judge.finds(flaw, sound[len(sound) // 2:])


def check(directory, history, counts):
    episodes = collections.defaultdict(list)
    for entry in history:
        if entry["kind"] == "together":
            episodes[entry["together"]].append(entry)
    for entries in episodes.values():
        yield from check_episode(directory, entries, counts)

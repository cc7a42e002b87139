"""Holds the record against the model.

An admin's answer names its version and offsets. A tenant's names only its version, whose offsets other replies have usually given. If none has,
each partition may be where it was at the nearest known version before or after. It could also be between them, so such an answer
that fits none of those is *undecided*, and a run may have only a few. An answer without a version must be right for one between its question and its reply.
"""

import bisect
import collections
import itertools
import multiprocessing

from .model import Model, State, build
from .questions import QUESTIONS, VIEW

JUDGES, MOST_UNDECIDED, MOST_STATES = 4, .005, 300
RIGHT, WRONG, UNDECIDED = "right", "wrong", "undecided"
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
        versioned = [it for it in entries if "at" in it]
        self.ended, self.started = (sorted(versioned, key=lambda it, edge=edge: it[edge]) for edge in ("end", "start"))
        self.highest = [0, *itertools.accumulate((it["at"] for it in self.ended), max)]
        self.lowest = [*itertools.accumulate((it["at"] for it in reversed(self.started)), min, initial=self.highest[-1])][::-1]

    def before(self, entry):
        return self.highest[bisect.bisect_left(self.ended, entry["start"], key=lambda it: it["end"])]

    def after(self, entry):
        return self.lowest[bisect.bisect_right(self.started, entry["end"], key=lambda it: it["start"])]

    def offsets(self, answer, table, version):
        """Those that the table may have had. There are several only if they matter to the answer, and are not known."""
        versions, saved = self.versions[table], self.saved[table]
        if answer["asked"] == "stream" or f"{{{table}}}" not in QUESTIONS[answer["asked"]].replace("{view}", VIEW):
            return [tuple(saved[versions[-1]])]
        below, above = max(0, bisect.bisect_right(versions, version) - 1), min(len(versions) - 1, bisect.bisect_left(versions, version))
        return list(itertools.product(*map(sorted, map(set, zip(saved[versions[below]], saved[versions[above]], strict=True)))))

    def states(self, answer):
        """Those that the answer may have seen, the surest first, and whether there can be no others."""
        choices = []
        for version in [answer["at"]] if "at" in answer else range(self.before(answer), self.after(answer) + 1):
            counts = [range(sum(it["at"] <= version for it in made), sum(it["least"] <= version for it in made) + 1) for made in self.changes.values()]
            choices.append([self.offsets(answer, table, version) for table in self.saved] + counts)
        choices.sort(key=lambda it: len(it[0]) * len(it[1]))
        return (State(*it) for choice in choices for it in itertools.product(*choice)), all(len(it[0]) == len(it[1]) == 1 for it in choices)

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
        (states, is_known), tried = self.timeline.states(answer), {}
        for state in states:
            if state not in tried and tried.setdefault(state, self.model.answer(answer, state)) == answer["got"]:
                return RIGHT, None
            if len(tried) > MOST_STATES and not is_known:
                break
        return WRONG if is_known else UNDECIDED, next(iter(tried.values()), None)

    def finds(self, flaw, answers):
        for answer in answers:
            states, is_known = self.timeline.states(answer)
            if "at" in answer and is_known and len(states := list(states)) == 1 and (got := self.model.answer(answer, states[0], flaw)) != answer["got"]:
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
    for end in (entry for entry in entries if entry["what"] == "end" and entry["duplicates"] != repeats):
        yield "repeats-dropped", end, f"the status counts {end['duplicates']} duplicates, not {repeats}"
    with multiprocessing.get_context("fork").Pool(JUDGES, start_judge, (timeline, path, names["raw"])) as pool:
        verdicts = pool.map(verdict, answers, 20)
    undecided = sum(found == UNDECIDED for found, _ in verdicts)
    for answer, (found, right) in zip(answers, verdicts, strict=True):
        who = "admins" if answer["tenant"] is None else "tenants"
        counts.update(f"together: {found} answers{how}" for how in ["", f" by {answer['via']}", f" to {who}", f" of {answer['asked']}"])
        if found == WRONG or found == UNDECIDED and undecided > MOST_UNDECIDED * len(answers):
            yield "exact", answer, f"{found}: {answer['asked']} by {answer['via']} at {answer['host']} gave {answer['got']}, not {right}"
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

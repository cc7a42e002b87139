"""Holds a record against the promises. Their names are those in PROMISES.md."""

import bisect
import collections
import itertools
import json
import multiprocessing
import os
import re

import numpy as np

from . import estimates, postgres, questions, record
from .data import LOADED
from .drills import expiry, rules
from .model import NEVER, Model, differs, millis, parse
from .portal import rules as portal_rules
from .together import rules as together_rules

ANSWERS, MODELS, PLAUSIBLE_SAMPLES = [], {}, {}  # Shared with the processes that judge answers.
EXPECTED_ERRORS = {"no_reply", "overloaded", "missing_data", "unavailable", "outcome_unknown", "deadline", "export_failed"}
CLAIM = r"about (\d+) groups and (\d+) distinct"


class Progress:
    """Bounds on a version or on offsets at any moment: the highest that earlier replies gave, and the lowest that later ones give."""

    def __init__(self, entries, field):
        entries = [e for e in entries if e.get(field) is not None]
        ended, started = sorted(entries, key=lambda e: e["end"]), sorted(entries, key=lambda e: e["start"])
        self.ends, self.starts = [e["end"] for e in ended], [e["start"] for e in started]
        zero = np.zeros_like(ended[0][field])
        self.highest = np.maximum.accumulate([zero] + [e[field] for e in ended])
        self.lowest = np.minimum.accumulate([zero + NEVER] + [e[field] for e in reversed(started)])[::-1]

    def before(self, entry):
        return self.highest[bisect.bisect_left(self.ends, entry["start"])]

    def after(self, entry):
        return self.lowest[bisect.bisect_right(self.starts, entry["end"])]


def check_order(entries, versions, offsets):
    seen = {}
    for e in entries:
        if e["kind"] in ("answer", "sent", "redefined") and "version" in e and e["version"] < versions.before(e):
            yield "never-backwards", e, f"version {e['version']} after {versions.before(e)}"
        if "offsets" in e and (e["offsets"] < offsets.before(e)).any():
            yield "never-backwards", e, f"offsets {e['offsets']} after {offsets.before(e).tolist()}"
        if "offsets" in e and "version" in e and seen.setdefault(e["version"], e["offsets"]) != e["offsets"]:
            yield "one-version", e, f"version {e['version']} also had the offsets {seen[e['version']]}"
        if e["kind"] == "offsets" and not all(o["cut"] <= o["sealed"] <= o["saved"] for o in e["reply"].values()):
            yield "offsets", e, "cut, sealed and saved are out of order"
        if e["kind"] == "append" and e["sent"] != e["got"]:
            yield "append-once", e, f"got the offsets {e['got']}, not {e['sent']}"


def too_large(e):
    """Whether the broker with little memory refused this, and may: it returns all of its groups, or is said to have too many.
    `check_refusal` holds that claim against the model."""
    if not e.get("small") or e.get("error", {}).get("code") not in ("too_large", "pg_54000"):
        return False
    q = e["question"]
    return bool(q["kind"] == "top" and not q["limit"] and not q["having"] or re.search(CLAIM, e["error"]["message"]))


def check_refusal(e, model, version, offsets):
    """A query that can be split is refused only if it really has a million groups and distinct values, and about as many as is said."""
    q = e["question"] | dict(having=None)
    window = [t + int(e["wall"] * 1000) for t in q["window"]] if q["relative"] else q["window"]
    groups = model.answer(q, model.select(window, q["where"], model.states(version, version)[0], offsets, []))
    size = len(groups[0]) + sum(column.sum() for column, agg in zip(groups[len(q["keys"]):], q["aggs"]) if agg[0] == "DISTINCT")
    if size < max(1_000_000, sum(map(int, re.search(CLAIM, e["error"]["message"]).groups())) / 2):
        yield "honest-errors", e, f"it has {size:.0f}, but: {e['error']['message']}"


def check_errors(entries):
    for e in entries:
        error = e.get("error")
        if error and not (error.get("code") in EXPECTED_ERRORS or str(error.get("code")).startswith(postgres.FAULTS) or too_large(e)
                          or estimates.may_be_refused(e)):
            yield "honest-errors", e, f"{e['status']} {error}"
        if error and error.get("code") == "missing_data" and e.get("via") == "v1" and not error.get("missing"):
            yield "honest-errors", e, "missing_data names no interval"
        if "complete" in e and (e["complete"] == bool(e["missing"]) or not (e["complete"] or e["partial"])):
            yield "partial", e, f"complete is {e['complete']}, missing {e['missing']}, allow_partial {e['partial']}"
        if e["kind"] == "sent" and '"internal"' in e["said"]:
            yield "honest-errors", e, e["said"]


def check_service(entries, periods, counts):
    """No query may fail in a period that is healthy, or whose faults Baton must hide. In some such periods, events must show within 15 s."""
    for period in periods:
        inside = [e for e in entries if period["start"] <= e["start"] and e["end"] <= period["end"]]
        answers = [e for e in inside if e["kind"] == "answer" and e["timeout"] >= 8000]
        counts[f"answers while {period['state']}"] += len(answers)
        for e in answers:
            overloaded = e.get("error", {}).get("code") in ("overloaded", "pg_53000")
            if not e.get("complete", e["status"] == 200) and not overloaded and not too_large(e) and not estimates.may_be_refused(e):
                yield "no-failed-query", e, f"while {period['state']}: {e.get('error') or e['missing']}"
        if period["state"] == "healthy" or period.get("fresh"):
            answers = sorted((e for e in answers if "offsets" in e), key=lambda e: e["start"])
            starts = [e["start"] for e in answers]
            for e in inside:
                if e["kind"] == "append" and (i := bisect.bisect(starts, e["end"] + 15)) < len(starts):
                    counts["appends held to 15 s" + " in an outage" * bool(period.get("fresh"))] += 1
                    if late := list(itertools.takewhile(lambda a: a["offsets"][e["partition"]] < e["got"][1], answers[i:])):
                        yield "fresh", e, f"while {period['state']}: not visible after {late[-1]['start'] - e['end']:.0f} s"


def check_answer(index):
    """Why that answer is wrong in every state that it may have seen, or None; and the evidence that it gives."""
    e = ANSWERS[index]
    q, model, offsets = e["question"], MODELS[e["table"]], e.get("offsets")
    try:
        got = parse(q, estimates.split_ends(e))
    except (ValueError, TypeError) as error:
        return ("exact", f"unreadable: {error}"), {}
    if offsets is None:
        low, high = e["offsets_between"]
        reached = {int(row[0]): row[2] + 1 for row in got} if q["kind"] == "census" else {}
        offsets = [max(low[p], min(high[p], reached.get(p, 0))) for p in range(len(low))]
    window = [t + millis(e["now"]) for t in q["window"]] if q["relative"] else q["window"]
    missing = [[millis(gap["from"]), millis(gap["to"])] for gap in e.get("missing", [])]
    problem = "exact", "its version is out of order"
    for k in model.states(*e["versions_between"]):
        rows = model.select(window, q["where"], k, offsets, missing)
        if estimates.allowed(q):
            problem, counts = estimates.check(e, model, rows, got, PLAUSIBLE_SAMPLES[e["table"]])
            if not problem:
                return None, counts
            continue
        groups = model.answer(q, rows)
        if not (why := differs(q, got, groups)):
            return None, evidence(e, len(rows), len(groups[0]))
        problem = "partial" if missing else name_fault(q, got, groups), f"after {k} changes: {why}"
    return problem, {}


def name_fault(q, got, groups):
    """The promise that a wrong answer breaks. Only a census shows whether rows were lost, doubled or of two versions."""
    if q["kind"] != "census":
        return "exact"
    got, right = {row[0]: row[1] for row in got}, dict(zip(groups[0].tolist(), groups[1].tolist()))
    if {src for src in got if src >= LOADED} != {src for src in right if src >= LOADED}:
        return "one-version"
    surplus = sum(got.values()) - sum(right.values())
    return "no-duplicate" if surplus > 0 else "no-loss" if surplus < 0 else "exact"


def evidence(e, rows, groups):
    """Evidence that the run met what it is meant to test."""
    q, read = e["question"], e.get("stats", {}).get("rows_read")
    large = q["kind"] == "top" and groups >= 10_000
    spared = read is not None and bool(q["keys"]) and read < rows * .8
    cached, summarised = spared and not e["summaries"] and e["cache"], spared and e["summaries"] and not e["cache"]
    partitioned = e["small"] and not q["where"] and rows >= 100_000 and bool(e.get("stats", {}).get("partitioned_bytes"))
    return {
        "top-N answered in partitions": partitioned and q["kind"] == "top",
        "HAVING answered in partitions": partitioned and bool(q["having"]),
        "COUNT(DISTINCT) answered in partitions": partitioned and q["kind"] == "distinct",
        "right answers": True, f"right answers by {e['via']}": True, f"right answers of kind {q['kind']}": True,
        "partial answers": e.get("complete") is False, "top-N over 10,000 groups or more": large,
        "top-N over 100,000 groups or more": large and groups >= 100_000, "top-N over many groups, from a cache": large and cached,
        "top-N over many groups, in small memory": large and e["small"], "COUNT(DISTINCT) in small memory": q["kind"] == "distinct" and e["small"],
        "answers over 3 million rows, from a cache": cached and rows > 3_000_000,
        "answers from a cache, without summaries": cached, "answers from summaries, without a cache": summarised,
    }


def judge(directory):
    """The findings, each a promise, an entry and a reason; and counts of what the record holds."""
    history, counts = record.read(directory), collections.Counter()
    setup = history[0]
    for e in history:
        e["small"] = e.get("broker") == setup["small_broker"]
    findings = [(e["promise"], e, e["what"]) for e in history if e["kind"] == "broken"]
    findings += check_errors(history)
    findings += expiry.check(history, counts)
    findings += portal_rules.check(history, counts)
    findings += together_rules.check(directory, history, counts)
    versions = Progress([e for e in history if e["kind"] != "change"], "version")
    for table in [e["table"] for e in history if e["kind"] == "table"]:
        entries = [e for e in history if e.get("table") == table]
        offsets = Progress(entries, "offsets")
        findings += check_order(entries, versions, offsets)
        findings += check_service(entries, [e for e in history if e["kind"] == "period" and (setup["timings"] or e.get("always"))], counts)
        seen = {e["version"]: e["offsets"] for e in entries if "version" in e and "offsets" in e}
        MODELS[table] = Model(directory / f"{table}.rows", [e for e in entries if e["kind"] == "change"], seen)
        if entries[0].get("is_drilled"):
            drills = [e for e in history if e["kind"] == "drill" and e.get("table", table) == table]
            has_timings = setup["timings"] or any(e["kind"] == "timed" for e in entries)  # The plants of timing rules say so.
            findings += rules.check(entries, drills, has_timings, counts)
            rules.add_columns(MODELS[table], entries)
        counts["rows"] += len(MODELS[table].born)
        findings += estimates.add_draws(MODELS[table], table, entries)
        findings += estimates.check_marks(entries)
        PLAUSIBLE_SAMPLES[table] = estimates.plausible_samples(entries)
        for e in entries:
            if too_large(e) and re.search(CLAIM, e["error"]["message"]):
                counts["refusals for the number of groups"] += 1
                findings += check_refusal(e, MODELS[table], versions.before(e), offsets.before(e))
            if "rows" in e:
                e["versions_between"] = [e["version"]] * 2 if "version" in e else [int(versions.before(e)), int(versions.after(e))]
                e["offsets_between"] = None if "offsets" in e else [offsets.before(e).tolist(), offsets.after(e).tolist()]
                ANSWERS.append(e)

    with multiprocessing.get_context("fork").Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
        for e, (problem, shown) in zip(ANSWERS, pool.imap(check_answer, range(len(ANSWERS)), 50)):
            if problem:
                findings.append((problem[0], e, problem[1]))
            else:
                counts.update(shown)
    findings += estimates.check_coverage(counts)

    for e in history:
        if e["kind"] == "fault":
            counts.update(["faults", f"faults: {e['what']}", *{f"faults on: {name.split('-')[0]}" for name in e["nodes"]}])
        elif e["kind"] == "change":
            counts.update([f"changes: {e['verb']}"] + ["changes of unknown outcome that happened"] * (not e["version"]))
        elif e["kind"] == "redefined":
            counts["changes: definition"] += e["status"] == 200
            counts["changes: definition, with SQL"] += e["status"] == 200 and "where" in e["file"]["source"]
        elif e["kind"] == "sent" and e["outcome"] != "done":
            counts[f"changes {e['outcome']}"] += 1
        elif e["kind"] == "answer" and "error" in e:
            counts[f"errors: {e['error'].get('code')}"] += 1
        elif e["kind"] == "count":
            counts.update(e["counts"])
    return findings, counts


def report(directory, findings, counts):
    """Prints the verdict, and writes it and the findings beside the record."""
    lines = [f"{count:>10,}  {name}" for name, count in sorted(counts.items()) if count]
    findings.sort(key=lambda finding: (finding[0], finding[1].get("table", ""), finding[1]["start"]))
    with open(directory / "findings.jsonl", "w") as file:
        for (promise, table), group in itertools.groupby(findings, lambda finding: (finding[0], finding[1].get("table", ""))):
            group = list(group)
            lines.append(f"BROKEN {promise}, {len(group)} times {table and 'in ' + table}")
            for _, e, why in group[:3]:
                lines.append(f"    at {e['start']:.2f} s: {why}"[:500])
                if "question" in e:
                    lines.append(f"      by {e['via']} at {e['broker']}: {questions.sql(table, e['question'])}")
            for _, e, why in group[:100]:
                print(json.dumps(dict(promise=promise, why=why, **{k: v for k, v in e.items() if k != "promise"})), file=file)
    (directory / "verdict.txt").write_text("\n".join(lines) + "\n")
    print(*lines, sep="\n")

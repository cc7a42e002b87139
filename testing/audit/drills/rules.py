"""The rules that hold for the drills' tables, on top of all those in `audit.judge`. PROMISES.md explains them."""

import bisect
import collections

import numpy as np

from ..data import NULL

QUERY_ERRORS = {(429, "overloaded"), (503, "missing_data"), (503, "unavailable"), (504, "deadline")}
LIMIT_SECONDS = dict(fresh=15, resumes=5)  # From an append's acknowledgement until every query counts it.
KILLS_AND_PAUSES = ("kill", "pause", "long pause")
ONLY_COPIES = ("log", "kafka", "s3")  # There is one node of each, and ingestion cannot go on without it.


def check(entries, drills, has_timings, counts):
    """`entries` are those of one table."""
    answers = [e for e in entries if e["kind"] == "answer"]
    yield from check_availability(answers, drills)
    yield from check_visibility(entries, drills, has_timings, counts)
    yield from check_changes(entries, counts)
    complete = sum(map(is_complete, answers))
    counts.update({"answers during drills": len(answers), "complete answers during drills": complete})
    if 2 * complete < len(answers):  # Otherwise a cluster that refuses everything would pass.
        yield "coverage", entries[0], f"only {complete} of {len(answers)} answers are complete, which is too few to judge the run by"


def is_complete(answer):
    return answer.get("complete", answer["status"] == 200)


def overlapping(drills, start, end):
    """A drill lasts from its fault until the cluster is healthy again."""
    return [drill for drill in drills if drill["start"] <= end and start <= drill["end"]]


def excuses(drill, answer):
    if drill["what"] == "rolling restart":  # A broker that is stopping or starting takes no connections.
        return answer["status"] == 0
    return not drill["is_single"] or answer["broker"] in drill["hosts"]


def check_availability(answers, drills):
    for e in answers:
        if is_complete(e):
            continue
        during = overlapping(drills, e["start"], e["end"])
        if not any(excuses(drill, e) for drill in during):
            faults = [f"{drill['what']} of {' '.join(drill['nodes'])}" for drill in during]
            yield "no-failed-query", e, f"during {faults or 'no fault'}: {e.get('error') or e['missing']}"
        if e["status"] not in (0, 200) and (e["status"], e["error"].get("code")) not in QUERY_ERRORS:
            yield "honest-errors", e, f"a query got {e['status']} {e['error']}"


def check_visibility(entries, drills, has_timings, counts):
    """Judges each answer by how long before its query the oldest event that it lacks was acknowledged."""
    ends, acknowledged = collections.defaultdict(list), collections.defaultdict(list)
    for e in entries:
        if e["kind"] == "append" and e["sent"][1] > max(ends[e["partition"]][-1:], default=0):  # Old batches are also sent again.
            ends[e["partition"]].append(e["sent"][1])
            acknowledged[e["partition"]].append(e["end"])
    for e in entries:
        if e["kind"] != "answer" or "offsets" not in e:
            continue
        first_lacking = {partition: bisect.bisect_right(ends[partition], e["offsets"][partition]) for partition in ends}
        since = min((acknowledged[partition][i] for partition, i in first_lacking.items() if i < len(ends[partition])), default=e["start"])
        during, seconds = overlapping(drills, since, e["start"]), e["start"] - since
        if all(drill["is_single"] and drill["what"] in KILLS_AND_PAUSES and not drill["nodes"][0].startswith(ONLY_COPIES) for drill in during):
            promise = "resumes" if during else "fresh"
            worst = f"longest wait to be visible, in ms: {promise}"
            counts[worst] = max(counts[worst], round(1000 * seconds))
            if has_timings and seconds > LIMIT_SECONDS[promise]:
                yield promise, e, f"it lacks an event that was acknowledged {seconds:.1f} s before"


def check_changes(entries, counts):
    added = set()
    for e in entries:
        if e["kind"] == "forbidden":
            counts[f"{e['outcome']}: {e['what']}"] += 1
            if e["outcome"] == "done":
                yield "refused", e, f"{e['what']} was accepted: {e['said']}"
        if e["kind"] == "redefined" and e["status"] == 200:
            added |= {column["name"] for column in e["file"]["columns"]}
        if e["kind"] == "last definition" and (lost := added - {column["name"] for column in e["file"]["columns"]}):
            yield "one-version", e, f"the columns {lost} were added, and are gone"


def add_columns(model, entries):
    """Gives the model the columns that updates have added. In each, a row has its `seq` or null (see `GrowingTable.lines`)."""
    src, seq = model.columns["src"], model.columns["seq"]
    added = {column["name"] for e in entries if e["kind"] == "redefined" for column in e["file"]["columns"]} - model.columns.keys()
    filled = np.full(len(seq), "", object)
    for e in entries:
        if e["kind"] == "filled column":
            filled[(src == e["src"]) & (seq >= e["first_seq"])] = e["column"]
    for column in added:
        model.columns[column] = np.where(filled == column, seq, NULL)

"""Holds a portal's record against the promises.

Under a row filter an answer names no offsets, so the data describe themselves. A record is known by its batch and its place there,
and its `v` is 2 to the power of that place. So a *listing*, which sums `v` by batch, says exactly which records were counted. A label
names its tenant and its revision. Any other answer must lie between what had to be visible when it was asked, and what could be.
"""

import collections
import math

WITHIN_SECONDS = 20
MARGIN_SECONDS = .2  # Between the log's clock and that of the record.
KEPT, DROPPED, EITHER = "kept", "dropped", "either"


class Wrong(Exception):
    """Has the promise and the reason."""


def require(holds, promise, why):
    if not holds:
        raise Wrong(promise, why)


def label(tenant, revision, item):
    return f"{tenant}/{revision}/{(item + revision) // 2 % 3}"


class Sent:
    """One record, and when it was first seen."""

    def __init__(self, entry, place, fields, fate):
        self.key, self.item, self.fate = (entry["batch"], place), fields["item"], fate
        self.start, self.end, self.is_loaded = entry["start"], entry["end"], entry["what"] == "history"
        self.seen_at = self.end if self.is_loaded else math.inf
        self.seen_in_version = math.inf
        self.hiders = []  # The deletions and replacements that match it.

    def may_be_hidden(self, answer):
        return any(may_precede(change, answer) for change in self.hiders)

    def is_hidden(self, answer):
        return any(precedes(change, answer) and self.seen_at <= change["start"] for change in self.hiders)

    def is_due(self, answer):
        if self.seen_in_version <= answer.get("at", -1):
            return True
        is_awaited = answer["waits"] and self.fate == KEPT and self.end < answer["start"]
        return not answer["may_be_old"] and (self.seen_at < answer["start"] or is_awaited)


def precedes(change, answer):
    return change.get("at", math.inf) <= answer.get("at", -1) or change["end"] < answer["start"] and not answer["may_be_old"]


def may_precede(change, answer):
    return change["start"] < answer["end"] and change.get("at", 0) <= answer.get("at", math.inf)


def fate(entry, fields, earlier):
    """`earlier` are the records with the same id that may have been stored."""
    if fields["is_bad"] or any(it.fate == KEPT and entry["end"] - it.start < WITHIN_SECONDS - MARGIN_SECONDS for it in earlier):
        return DROPPED
    return KEPT if all(entry["start"] - it.end > WITHIN_SECONDS + MARGIN_SECONDS for it in earlier) else EITHER


def records_of(entries, counts):
    records, by_id = {}, collections.defaultdict(list)
    for entry in entries:
        for place, fields in enumerate(entry.get("records", [])):
            earlier = by_id[fields["id"]] if entry["what"] == "append" and fields["id"] is not None else []
            record = Sent(entry, place, fields, fate(entry, fields, earlier))
            counts[f"portal: repeats to be {record.fate}"] += bool(earlier)
            earlier += [record] * (record.fate != DROPPED)
            records[record.key] = record
    for change in (entry for entry in entries if entry["what"] in ("delete", "history")):
        for (batch, _), record in records.items():
            if (batch, record.item) == (change["batch"], change.get("item")) or change["what"] == "history" and change["batch"] < batch < 0:
                record.hiders.append(change)
    return records


def revision_of(answer):
    named = {tuple(row[0].split("/")[:2]) for row in answer["groups"]}
    require(all(tenant == str(answer["tenant"]) for tenant, _ in named), "row-filter", f"it has the labels {named}")
    require(len(named) == 1, "one-version", f"it has labels of the revisions {named}")
    return int(named.pop()[1])


def listed(answer, revision, records):
    found = set()
    for its_label, batch, count, bits in answer["groups"]:
        require(bits.bit_count() == count, "no-duplicates", f"batch {batch} has {count} rows with the sum {bits:b}")
        for key in ((batch, place) for place in range(bits.bit_length()) if bits >> place & 1):
            require(key in records and key not in found, "no-duplicates", f"record {key} was not sent, or is there twice")
            require(its_label == label(answer["tenant"], revision, records[key].item), "exact", f"record {key} has the label {its_label}")
            found.add(key)
    return found


def check_listing(answer, found, due, records):
    for record in (records[key] for key in found):
        require(record.fate != DROPPED, "repeats-dropped", f"record {record.key} is a repeat or is invalid, and was counted")
        require(not record.is_hidden(answer), "never-backwards", f"record {record.key} had been deleted or replaced")
    require(due <= found, "no-loss", f"it lacks the records {sorted(due - found)[:10]}")
    history = {key for key in found if key[0] < 0}
    require(history and history == {key for key in records if key[0] == min(history)[0]}, "one-version", f"its history is {sorted(history)}")
    for record in (records[key] for key in found):
        record.seen_at = min(record.seen_at, answer["end"])
        record.seen_in_version = min(record.seen_in_version, answer.get("at", math.inf))


def check_totals(answer, revision, due, records):
    """Returns whether the bounds left only one right answer."""
    def totals(keys):
        sums = collections.Counter()
        for key in keys:
            name = label(answer["tenant"], revision, records[key].item)
            sums.update({(name, "count"): 1, (name, "sum"): 1 << key[1]})
        return sums

    possible = {key for key, it in records.items() if it.fate != DROPPED and it.start < answer["end"] and not it.is_hidden(answer)}
    given = collections.Counter({(name, of): value for name, *values in answer["groups"] for of, value in zip(["count", "sum"], values, strict=True)})
    least, most = totals(due), totals(possible)
    require(least <= given, "no-loss", f"it has {dict(given)}, and must have at least {dict(least)}")
    require(given <= most, "no-duplicates", f"it has {dict(given)}, and can have at most {dict(most)}")
    return due == possible


def check_tenant(entries, counts):
    records, by_version = records_of(entries, counts), {}
    revisions = [entry for entry in entries if entry["what"] == "labels"]
    sightings = list(revisions)
    for answer in (entry for entry in entries if entry["what"] == "answer"):
        try:
            revision = revision_of(answer)
            least = max((it["revision"] for it in sightings if precedes(it, answer)), default=0)
            require(revision >= least, "never-backwards", f"its labels are of revision {revision}, after {least}")
            require(any(it["revision"] == revision and may_precede(it, answer) for it in revisions), "exact", f"there is no revision {revision}")
            sightings.append(answer | {"revision": revision})
            due = {key for key, it in records.items() if it.is_due(answer) and not it.may_be_hidden(answer)}
            if answer["is_listing"]:
                check_listing(answer, listed(answer, revision, records), due, records)
                counts["portal: right listings"] += 1
            else:
                counts["portal: right totals" if check_totals(answer, revision, due, records) else "portal: totals within their bounds"] += 1
            if "at" in answer:
                first = by_version.setdefault((answer["at"], answer["is_listing"]), answer)
                require(first["groups"] == answer["groups"], "one-version", f"the answer at {first['start']:.2f} s had the same version")
            counts[f"portal: right answers by {answer['via']}"] += 1
            counts["portal: right answers that were allowed to be old"] += answer["may_be_old"]
        except Wrong as wrong:
            yield wrong.args[0], answer, f"{answer['portal']}, tenant {answer['tenant']}, by {answer['via']} at {answer['host']}: {wrong.args[1]}"


def check(history, counts):
    for name in {entry["portal"] for entry in history if entry["kind"] == "portal"}:
        entries = [entry for entry in history if entry.get("portal") == name]
        for tenant in {entry["tenant"] for entry in entries if "tenant" in entry}:
            yield from check_tenant([entry for entry in entries if entry.get("tenant", tenant) == tenant], counts)
        versioned, newest = [entry for entry in entries if "at" in entry], 0
        ended = collections.deque(sorted(versioned, key=lambda it: it["end"]))
        for entry in sorted(versioned, key=lambda it: it["start"]):
            while ended and ended[0]["end"] < entry["start"]:
                newest = max(newest, ended.popleft()["at"])
            if entry["at"] < newest and not entry.get("may_be_old"):
                yield "never-backwards", entry, f"{name}: version {entry['at']} after {newest}"
        for outage in (entry for entry in entries if entry["what"] == "no quorum"):
            inside = [it for it in entries if it["what"] == "answer" and outage["start"] < it["start"] and it["end"] < outage["end"]]
            counts["portal: answers without etcd's quorum, held to promise 6"] += sum(not it["may_be_old"] for it in inside)
            counts["portal: losses of etcd's quorum"] += 1

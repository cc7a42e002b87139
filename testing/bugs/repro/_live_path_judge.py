"""Holds the record of promise_live_path.py against a model of its own. Usage: _live_path_judge.py RECORD.pickle

Every question groups by the partition, and counts. So an answer without offsets still shows how far each partition was read.
"""
import bisect
import collections
import datetime
import multiprocessing
import pathlib
import pickle
import sys

import numpy as np

LOADED, NO_TENANT, NEVER = -1, -1, 1 << 62
COLUMNS = ["p", "off", "time", "tenant", "k", "v", "src"]
FRESH_WITHIN, WORKERS = 15, 4
SHARED_COMMITS = "deletions that spared events of their own version"


def millis(text):
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def matches(rows, condition):
    """A condition may have `tenants`, `k` and `time`."""
    mask = np.ones(len(rows["p"]), bool)
    if "tenants" in condition:
        mask &= np.isin(rows["tenant"], condition["tenants"])
    if "k" in condition:
        mask &= rows["k"] == condition["k"]
    if "time" in condition:
        mask &= (rows["time"] >= condition["time"][0]) & (rows["time"] < condition["time"][1])
    return mask


def window(question, now):
    start = now - question["back"]
    return start - start % question["round"], now if question["ends"] else NEVER


def groups(rows, mask, by, of):
    key = rows["time"][mask] // by * by if isinstance(by, int) else rows[by][mask]
    keys, inverse, counts = np.unique(key * 64 + rows["p"][mask] + 1, return_inverse=True, return_counts=True)
    sums = np.full(len(keys), NEVER * (of == "MIN"), np.int64)
    {"SUM": np.add, "MIN": np.minimum, "MAX": np.maximum}[of].at(sums, inverse, rows["v"][mask])
    return {(key % 64 - 1, key // 64): (n, total) for key, n, total in zip(keys.tolist(), counts.tolist(), sums.tolist())}


class Judge:
    def __init__(self, record):
        self.record, self.findings, self.counts = record, [], collections.Counter()
        self.partitions = range(len(record["acked"]))
        self.answers = [it for it in record["asked"] if it["status"] == 200]
        self.offsets = {}
        for answer in self.answers:
            if (offsets := self.offsets_of(answer)) and self.offsets.setdefault(self.version(answer), offsets) != offsets:
                self.broken("one version has one set of offsets", answer, offsets)
        self.versions = sorted(self.offsets)
        for earlier, later in zip(self.versions, self.versions[1:]):
            if any(a > b for a, b in zip(self.offsets[earlier], self.offsets[later])):
                self.broken("a saved event never disappears", {}, f"offsets fall from version {earlier} to {later}")
        self.rows = self.model()
        self.of_tenants = {}

    def broken(self, promise, answer, what):
        self.counts[f"BROKEN: {promise}"] += 1
        if self.counts[f"BROKEN: {promise}"] <= 8:
            self.findings.append((promise, f"{what}; " + str({k: v for k, v in answer.items() if k != "reply"})))

    def version(self, answer):
        return answer["reply"]["as_of"]["version"]

    def offsets_of(self, answer):
        offsets = answer["reply"]["as_of"]["offsets"].get("ev")
        return offsets and [offsets.get(str(p), 0) for p in self.partitions]

    def bounds(self, version):
        """The least and the most that the offsets of this version can be."""
        before, after = bisect.bisect_right(self.versions, version), bisect.bisect_left(self.versions, version)
        return (self.offsets[self.versions[before - 1]] if before else [0] * len(self.partitions),
                self.offsets[self.versions[after]] if after < len(self.versions) else [NEVER] * len(self.partitions))

    def model(self):
        """The stored rows, each with the versions from which it counts and no longer counts."""
        stored = []
        for records in self.record["sent"]:
            stamps = collections.defaultdict(list)
            for event_id, stamp, row in records:
                if any(abs(stamp - it) <= self.record["within"] for it in stamps[event_id, row[3]]):
                    self.counts["repeats sent"] += 1
                else:
                    self.counts["recurring ids sent"] += bool(stamps[event_id, row[3]])
                    stamps[event_id, row[3]].append(stamp)
                    stored.append((*row, 0))
            self.counts["records sent"] += len(records)
        stored += [(*row, change["version"]) for change in self.record["changes"] for row in change["rows"]]
        rows = dict(zip([*COLUMNS, "born"], np.array(stored, np.int64).T.copy()))
        rows["died"] = np.full(len(stored), NEVER)
        for change in self.record["changes"]:
            self.counts[f"changes: {change['kind']}"] += 1
            if change["kind"] == "load":
                continue
            below = lambda offsets, rows=rows: rows["off"] < np.array([*offsets, NEVER])[rows["p"]]
            met = matches(rows, change["condition"]) & (rows["born"] < change["version"]) & (rows["died"] == NEVER)
            # A tick may share the deletion's commit and come after it. No version before the deletion has those events.
            least = self.bounds(change["version"] - 1 if change["kind"] == "deletion" else change["after"])[0]
            hidden, most = met & below(change["fence"]), self.bounds(change["version"])[1]
            if (met & below(least) & ~hidden).any() or (hidden & ~below(most)).any():
                self.broken("a change hides exactly what was saved", {}, f"{change['kind']} {change['version']}: {least}, {change['fence']}, {most}")
            self.counts[SHARED_COMMITS] += change["kind"] == "deletion" and bool((met & below(self.bounds(change["version"])[0]) & ~hidden).any())
            rows["died"][hidden] = change["version"]
            if change["kind"] == "REPLACE":
                new = {"p": LOADED, "born": change["version"], "died": NEVER}
                rows = {name: np.concatenate([column, np.full(hidden.sum(), new[name]) if name in new else column[hidden]]) for name, column in rows.items()}
        # Not every version is seen, so an old fence could pass for a shared commit. Those are rare.
        if self.counts[SHARED_COMMITS] > 1 + self.counts["changes: deletion"] // 10:
            self.broken("a change hides exactly what was saved", {}, f"{self.counts[SHARED_COMMITS]} {SHARED_COMMITS}")
        return rows

    def grant_at(self, version):
        return [it["tenants"] for it in self.record["grants"] if it["version"] <= version][-1]

    def rows_are_right(self, answer):
        reply, question, version = answer["reply"], answer["question"], self.version(answer)
        if question.get("is_view"):
            version, reply = reply["rows"][0][-1], reply | {"rows": [row[:-1] for row in reply["rows"]]}
            self.counts["answers of the view"] += 1
        if any(it["after"] < version < it["version"] for it in self.record["changes"] if it.get("is_unsure")):
            self.counts["not judged: beside a load whose version is unknown"] += 1
            return
        tenants = question.get("tenants")
        if answer["user"] != "admin":
            allowed = self.grant_at(version) if answer["user"] == "flip" else self.record["users"][answer["user"]]
            if allowed is None:
                return self.broken("a revocation holds", answer, f"answered at version {version}")
            if any(it is not None for it in reply["stats"].values()) or self.offsets_of(answer):
                self.broken("a row filter hides offsets and stats", answer, reply["as_of"])
            tenants = [it for it in allowed if tenants is None or it in tenants]
        key = None if tenants is None else tuple(tenants)
        if key not in self.of_tenants:
            mask = matches(self.rows, {} if tenants is None else {"tenants": tenants})
            self.of_tenants[key] = {name: column[mask] for name, column in self.rows.items()}
        rows = self.of_tenants[key]
        mask = matches(rows, {"time": window(question, millis(reply["as_of"]["now"])), **({"k": question["k"]} if "k" in question else {})})
        mask &= (rows["born"] <= version) & (version < rows["died"])
        for missing in reply["missing"]:
            mask &= ~matches(rows, {"time": (millis(missing["from"]), millis(missing["to"]))})
        got = {(p, NO_TENANT if key is None else key): (n, total) for p, key, n, total in reply["rows"]}
        (least, most), ends = self.bounds(version), []
        for p in self.partitions:
            offsets, n = rows["off"][mask & (rows["p"] == p)], sum(it[0] for key, it in got.items() if key[0] == p)
            ends.append(min(max(offsets[n] if n < len(offsets) else NEVER, least[p]), most[p]))
        right = groups(rows, mask & (rows["off"] < np.array([*ends, NEVER])[rows["p"]]), question["by"], question.get("of", "SUM"))
        if got != right or len(got) != len(reply["rows"]) or reply["complete"] == bool(reply["missing"]):
            wrong = [(key, got.get(key), right.get(key)) for key in sorted(got.keys() | right.keys()) if got.get(key) != right.get(key)]
            return self.broken("exactly once", answer, f"version {version}, {reply['as_of']['now']}: {len(wrong)} groups (key, got, right) {wrong[:4]}")
        self.counts["right answers"] += 1
        self.counts["right answers under a row filter"] += answer["user"] != "admin"
        self.counts["right partial answers"] += not reply["complete"]
        self.is_fresh(answer, ends)

    def is_fresh(self, answer, ends):
        stale = answer["reply"]["stale"]
        due = millis(stale[0]["fresh_to"]) / 1000 if stale else answer["start"] - FRESH_WITHIN
        due = answer["start"] if answer["options"].get("max_lag_ms") == 0 else due
        self.counts["answers marked stale"] += bool(stale)
        for p, acked in enumerate(self.record["acked"]):
            if (before := bisect.bisect_left(acked, (due,))) and acked[before - 1][1] > ends[p]:
                return self.broken("an answer is as fresh as it says", answer, f"partition {p} to {ends[p]}, not {acked[before - 1][1]}; {stale}")

    def never_backwards(self):
        shown = sorted([(it["end"], self.version(it)) for it in self.answers] + self.record["confirmed"])
        highest = np.maximum.accumulate([version for _, version in shown])
        for asked in self.record["asked"]:
            before = bisect.bisect_left(shown, (asked["start"],))
            due = highest[before - 1] if before else 0
            if asked["status"] == 200 and self.version(asked) < due:
                self.broken("never backwards", asked, f"version {self.version(asked)} after {due}")
            elif asked["user"] == "flip" and asked["status"] in (403, 404, 400):
                self.counts["refusals after a revocation"] += 1
                possible = [self.grant_at(due)] + [it["tenants"] for it in self.record["grants"] if it["version"] > due and it["start"] < asked["end"]]
                if None not in possible:
                    self.broken("a grant holds", asked, asked["reply"])
            elif asked["status"] not in (0, 200, 429, 503, 504):
                self.broken("only documented errors", asked, asked["reply"])

    def outlives_faults(self):
        """While a fault lasts that the manual says queries outlive, none may fail on the brokers that it spares."""
        for fault in self.record["faults"]:
            self.counts[f"faults: {fault['what']}"] += 1
            asked = [it for it in self.record["asked"] if fault["start"] < it["start"] and it["end"] < fault["end"] + fault["rest"]
                     and it["broker"] not in fault["nodes"] and it["options"].get("max_lag_ms") != 0]
            failed = [it for it in asked if it["status"] in (0, 429, 503, 504) or it["status"] == 200 and not it["reply"]["complete"]]
            if fault["is_outlived"]:
                self.counts["queries that had to outlive a fault"] += len(asked)
                if failed:
                    self.broken("queries outlive the fault", failed[0], f"{len(failed)} of {len(asked)} failed in {fault}: {str(failed[0]['reply'])[:300]}")

    def verdict(self):
        global JUDGE  # The workers inherit the model.
        JUDGE = self
        with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
            for counts, findings in pool.map(judge_share, range(WORKERS)):
                self.counts += counts
                self.findings += findings
        self.never_backwards()
        self.outlives_faults()
        self.counts["grants and revocations"] = len(self.record["grants"])
        self.counts.update(f"errors: {it['reply'].get('code')}" for it in self.record["asked"] if it["status"] != 200)
        for name, count in sorted((self.counts + self.record["counts"]).items()):
            print(f"{count:10,} {name}")
        return self.findings


def judge_share(worker):
    JUDGE.counts, JUDGE.findings = collections.Counter(), []
    for answer in JUDGE.answers[worker::WORKERS]:
        if answer["question"]:
            JUDGE.rows_are_right(answer)
    return JUDGE.counts, JUDGE.findings


def finds_planted_wrongs(record):
    """The control: a lost row, another tenant's rows and an old version must each be found."""
    judge = Judge(record)
    own = [it for it in judge.answers if it["user"] == "one" and it["reply"]["rows"] and "tenants" not in it["question"]]
    p, key, n, total = own[-1]["reply"]["rows"][0]
    judge.findings.clear()
    judge.counts.clear()
    judge.rows_are_right(own[-1] | {"reply": own[-1]["reply"] | {"rows": [[p, key, n - 1, total], *own[-1]["reply"]["rows"][1:]]}})
    judge.rows_are_right(own[-1] | {"user": "two"})
    judge.record = record | {"asked": [own[0] | {"start": own[-1]["end"] + 1}]}
    judge.never_backwards()
    return [promise for promise, _ in judge.findings] == ["exactly once", "exactly once", "never backwards"]


if __name__ == "__main__":
    for finding in Judge(pickle.loads(pathlib.Path(sys.argv[1]).read_bytes())).verdict():
        print(*finding, sep=": ")

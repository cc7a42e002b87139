"""Judges estimates, which is promise 9. Each must equal the same computation on the model's own sample."""

import collections
import json

import numpy as np

from . import sampling
from .data import LOADED
from .model import NONE, differs

CONFIDENCE = .95
DEVIATIONS = 2.25  # The fewest standard deviations that docs/reference/estimates.md allows between a count or a sum and an end of its bounds.
SKETCH_ERROR = 6 * .0115  # Six standard errors of APPROX_COUNT_DISTINCT, whose sketch the model does not have.
ESTIMATED_BY_ROW = ("COUNT", "SUM", "AVG")
CLAIMS = ["cells", "certain rows"]  # Each kind of claim must hold as often as `CONFIDENCE` says.
LEAST_CLAIMS = 200  # Fewer say little about a share.


def add_draws(model, table, entries):
    """An event's draw follows from its offset. A loaded row's has a seed that clients are not told, so it was read once, after the load."""
    src, seq = model.columns["src"], model.columns["seq"]
    draws = np.where(src < LOADED, sampling.draws_of_events(table, src, seq), 0).astype("i1")
    for e in entries:
        if e["kind"] == "draws":
            of_load = np.zeros(e["size"], "i1")
            of_load[e["positions"]] = e["draws"]
            rows = src == e["src"]
            draws[rows] = of_load[seq[rows]]
            for level in sampling.LEVELS[:2]:
                kept, expected = (of_load >= level).sum(), e["size"] / 2**level
                if abs(kept - expected) > 7 * expected**.5 + 7:
                    yield "estimate", e, f"level {level} keeps {kept} of a load's {e['size']} rows"
    model.columns["__draw"] = draws


def allowed(q):
    return q.get("estimate") in ("request", "functions")


def may_be_refused(e):
    """Only a query that sets a budget, and needs more than a sample has, may get `not_estimable`."""
    q = e.get("question")
    return bool(e.get("error", {}).get("code") == "not_estimable" and allowed(q) and q["budget"]
                and (q["having"] or any(function in ("MIN", "MAX", "DISTINCT") for function, _, _ in q["aggs"])))


def check_marks(entries):
    """An answer says whether it is exact, and is unless its query allowed an estimate. One version gives one choice of samples."""
    chosen = {}
    for e in entries:
        if "exact" not in e:
            continue
        q, marks = e["question"], [e.get(field) is not None for field in ("confidence", "bounds", "estimate")]
        if e["exact"] is not True and not (e["exact"] is False and allowed(q)):
            yield "exact-unless-asked", e, f"exact is {e['exact']}"
        elif not e["exact"] and not q["budget"]:
            yield "exact-unless-asked", e, "it is an estimate, although the whole table is within the default budget"
        elif "version" in e and (any(marks) if e["exact"] else not all(marks) or e["confidence"] != CONFIDENCE):
            yield "bounded", e, f"exact is {e['exact']}, and it has of confidence, bounds and estimate {marks}"
        if allowed(q) and "version" in e:
            samples = e.get("estimate", {}).get("samples")
            if (first := chosen.setdefault((json.dumps(q), e["summaries"], e["version"]), (e, samples)))[1] != samples:
                yield "same-estimate", e, f"it read {samples}, but at the same version {first[0]['broker']} read {first[1]}"
            e["asked_twice"] = first[0]["broker"] != e["broker"]


def plausible_samples(entries):
    """Druid's and PostgreSQL's replies do not name their sample. It has some level, and no weights or those that another reply named."""
    weights = {"[]"} | {json.dumps(sample["weights"]) for e in entries for sample in e.get("estimate", {}).get("samples", []) if "weights" in sample}
    return [[dict(method="rows", level=level, weights=json.loads(each))] for level in sampling.LEVELS for each in sorted(weights)]


class Estimate:
    """What some samples make of a question's rows. `estimated` and `true` have all groups, of which the samples have those in `seen`."""

    def __init__(self, model, q, rows, samples):
        def column(name):
            return model.columns[name][rows]

        def sample_for(function, name):
            return next((i for i, sample in enumerate(samples) if (function in ESTIMATED_BY_ROW if sample["method"] == "rows"
                                                                   else function == "SKETCH" and sample["column"] == name)), None)

        self.model, self.q, self.rows, self.keys = model, q, rows, len(q["keys"])
        kept = [(sampling.by_row if sample["method"] == "rows" else sampling.by_value)(sample, column) for sample in samples]
        self.stands_for = [None if (i := sample_for(function, name)) is None else kept[i] for function, name, _ in q["aggs"]]
        self.group, self.n, keys = model.groups(q, rows)
        self.true = keys + [model.aggregate(rows, self.group, self.n, *agg) for agg in q["aggs"]]
        self.estimated = keys + [true if u is None else model.aggregate(rows, self.group, self.n, *agg, u)
                                 for agg, u, true in zip(q["aggs"], self.stands_for, self.true[self.keys:])]
        self.seen = np.ones(self.n, bool)
        if keys and all(u is not None for u in self.stands_for):
            self.seen = np.bincount(self.group, sum(self.stands_for), self.n) > 0
        if q["having"]:
            self.seen &= np.bincount(self.group, minlength=self.n) >= q["having"]

    def places(self, got):
        """The number of each row's group, or None."""
        near = np.flatnonzero(np.isin(self.true[0], [row[0] for row in got])) if self.keys else np.zeros(1, int)
        numbers = {tuple(keys): n for n, *keys in zip(near.tolist(), *(column[near].tolist() for column in self.true[:self.keys]))}
        return [numbers.get(row[:self.keys]) for row in got]

    def differs(self, got):
        """Why `got` is not this estimate, or None. A sketch is right if it is close."""
        got = [list(row) for row in got]
        for row, place in zip(got, self.places(list(map(tuple, got)))):
            for i, (agg, u) in enumerate(zip(self.q["aggs"], self.stands_for), self.keys):
                if agg[0] == "SKETCH" and place is not None:
                    right, one_value = float(self.estimated[i][place]), 1 if u is None else u.max(initial=1)
                    row[i] = right if abs(row[i] - right) <= right * SKETCH_ERROR + one_value * (right > 16 * one_value) else row[i]
        return differs(self.q, list(map(tuple, got)), [column[self.seen] for column in self.estimated])

    def narrowest_bounds(self, i):
        """For a count or a sum, the ends that the sample's variance alone demands of each group's bounds."""
        (function, name, only), u = self.q["aggs"][i - self.keys], self.stands_for[i - self.keys]
        values, keep = self.model.values(self.rows, name, only)
        x = keep * (values / (4 if name == "d" else 1) if function == "SUM" else 1.)
        margin = DEVIATIONS * np.sqrt(np.bincount(self.group, u * (u - 1) * x * x, self.n)) - 1
        floor = np.bincount(self.group, x * ((u > 0) if function == "COUNT" else (u == 1)), self.n) if (x >= 0).all() else NONE
        estimated = np.bincount(self.group, u * x, self.n)
        return np.maximum(estimated - margin, floor), estimated + margin

    def check_bounds(self, e, got, counts):
        """Why the reply's bounds are wrong, or None. Counts how many of its claims hold."""
        bounds, places = e["bounds"], self.places(got)
        is_estimated = [False] * self.keys + [u is not None for u in self.stands_for]
        if len(bounds) != len(got) or any([cell is not None for cell in row[:len(is_estimated)]] != is_estimated for row in bounds):
            return f"{len(got)} rows with estimates in {is_estimated} have {len(bounds)} bounds: {bounds[:2]}"
        for i in np.flatnonzero(is_estimated):
            is_total = self.q["aggs"][i - self.keys][0] in ("COUNT", "SUM")
            lows, highs = self.narrowest_bounds(i) if is_total else [self.estimated[i] * np.nan] * 2
            for row, cells, place in zip(got, bounds, places):
                low, high = cells[i]
                if row[i] != NONE and not low <= row[i] <= high or low > lows[place] or high < highs[place]:
                    return f"{row} has the bounds {cells[i]} for c{i}; its variance alone demands {lows[place]} to {highs[place]}"
                if (true := self.true[i][place]) != NONE:
                    for name in "cells", f"cells of {'totals' if not self.keys else 'a top-N' if self.q['limit'] else 'groups'}":
                        counts[f"estimated {name}"] += 1
                        counts[f"estimated {name} that hold"] += bool(low <= true <= high)
            unseen = self.true[i][~self.seen & (self.true[i] != NONE)]
            low, high = (e["estimate"]["unseen"] or [None] * len(is_estimated))[i] or (np.inf, -np.inf)
            if len(unseen) and not low <= unseen.min() <= unseen.max() <= high:
                return f"unseen groups have {unseen.min()} to {unseen.max()} in c{i}, but are said to have {e['estimate']['unseen']}"
        if certain := e["estimate"]["certain_rows"]:
            by, descending = self.q["order"][0]
            if not descending or certain > len(got):
                return f"{certain} of {len(got)} rows are said to be certain"
            last = np.sort(self.true[by])[::-1][:self.q["offset"] + self.q["limit"]][-1]
            counts["estimated certain rows"] += certain
            counts["estimated certain rows that hold"] += int((self.true[by][places[:certain]] >= last).sum())
        return None


def split_ends(e):
    """The rows without their ESTIMATE_LOW and ESTIMATE_HIGH, which must be the first aggregate's bounds, or its value if that is exact."""
    q = e["question"]
    if q.get("estimate") != "functions":
        return e["rows"]
    rows, first = json.loads(e["rows"]), len(q["keys"])
    for row, bounds in zip(rows, e.get("bounds") or [[None] * (first + 1)] * len(rows)) if "version" in e else []:
        if row[-2:] != (bounds[first] or [row[first]] * 2):
            raise ValueError(f"ESTIMATE_LOW and ESTIMATE_HIGH in {row} are not the bounds {bounds[first]}")
    return json.dumps([row[:-2] for row in rows])


def check(e, model, rows, got, plausible):
    """The broken promise and why, or None; and evidence of what was tested."""
    q, counts = e["question"], collections.Counter()
    if "version" in e:
        candidates = [e.get("estimate", {}).get("samples", [])]
    else:
        candidates = [[]] * (e.get("exact") is not False) + plausible * (e.get("exact") is not True)
    for samples in candidates:
        estimate = Estimate(model, q, rows, samples)
        if not (why := estimate.differs(got)):
            break
    else:
        return ("estimate", f"{why}, by {samples if len(candidates) == 1 else 'the last of all plausible samples'}"), counts
    if not samples:
        return None, collections.Counter(["exact answers where an estimate was allowed"])
    if "bounds" in e and (why := estimate.check_bounds(e, got, counts)):
        return ("bounded", why), counts
    mixed, read = any("intervals" in sample for sample in samples), e.get("stats", {}).get("rows_read")
    # Without a stored sample, a scan reads every row that the answer is about.
    stored = read is not None and not e["cache"] and not mixed and len(rows) >= 20_000 and read < len(rows) / 2
    for name, happened in {
        "right estimates": True, f"right estimates by {e['via']}": True, f"right estimates at level {samples[0]['level']}": True,
        "estimates from stored samples": stored, "estimates from stored samples, with weights": stored and bool(samples[0].get("weights")),
        "estimates with weights": any(sample.get("weights") for sample in samples),
        "estimates by value": any(sample["method"] == "values" for sample in samples),
        "estimates beside summaries": mixed, "estimates beside an exact part": any(u is None for u in estimate.stands_for),
        "estimates of a top-N": bool(q["limit"]), "estimates by ESTIMATE()": q["estimate"] == "functions",
        "estimates that are partial": e.get("complete") is False, "estimates by two brokers at one version": e.get("asked_twice", False),
    }.items():
        counts[name] += happened
    return None, counts


def check_coverage(counts):
    for name in CLAIMS:
        claims, hold = counts[f"estimated {name}"], counts[f"estimated {name} that hold"]
        if claims >= LEAST_CLAIMS and hold < CONFIDENCE * claims:
            yield "bounds-hold", dict(start=0), f"only {hold} of {claims} {name} hold"

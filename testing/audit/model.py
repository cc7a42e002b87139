"""What a table must hold after its first `k` changes and below some offsets, and the right answer to a question about that."""

import bisect
import datetime
import json
import operator

import numpy as np

from .data import LOADED, NULL, ROW, STRINGS, code
from .questions import PERIODS

NEVER = 2**30
NONE = -np.inf  # Null in an answer. It sorts first, as it should.
OPERATORS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge, "IN": np.isin}


def millis(text):
    if text[0] in "+-":  # Beyond the years that Python has.
        return int(text[0] + "1") * 2**60
    return round(datetime.datetime.fromisoformat(text.replace("Z", "+00:00") + ":00" * text.endswith("+00")).timestamp() * 1000)


class Model:
    def __init__(self, file, changes, seen):
        """`seen` has the offsets that answers gave for each version."""
        rows = np.fromfile(file, ROW)
        rows = rows[~rows["bad"]]
        order = np.argsort(rows["__time"], kind="stable")
        self.columns = {name: rows[name][order] for name in ROW.names}
        self.sources = int(rows["src"].max()) + 1
        self.changes, self.seen, self.versions = changes, seen, sorted(seen)
        # A row is there from change `born` until change `died`, but for while a replacement hides it that is then undone.
        self.born = np.where(self.columns["src"] < LOADED, 0, NEVER).astype("i4")
        self.died = np.full(len(rows), NEVER, "i4")
        self.hidden = []  # For each such replacement: the states in which it holds, and the rows that it hides.
        rollbacks = {change["src"]: k for k, change in enumerate(changes, 1) if change["verb"] == "rollback"}
        for k, change in enumerate(changes, 1):
            self.apply(k, change, undone_by=rollbacks.get(change["src"]))

    def apply(self, k, change, undone_by):
        span = self.span(change["window"])
        src, verb = self.columns["src"][span], change["verb"]
        if verb in ("replace", "delete"):
            hit = self.below(span, self.fence(change)) & (self.born[span] < k) & self.matches(span, change["where"])
            if undone_by:
                self.hidden.append((range(k, undone_by), span.start + np.flatnonzero(hit)))
            else:
                self.died[span][hit & (self.died[span] > k)] = k
        if verb == "rollback":
            self.died[span][(src == change["src"]) & (self.died[span] > k)] = k
        elif verb != "delete":
            self.born[span][src == change["src"]] = k

    def fence(self, change):
        """For each partition, the first offset that a change spares. That is the first event that a probe saw survive, limited to
        what the documents allow. So if Baton takes a wrong fence, its answers differ from the model's."""
        first, last = change["versions"]
        low = change["saved_before"]
        if "fenced_at" in change:  # The reply to the beginning of a replacement has named the version of its fence.
            first = last = change["fenced_at"]
        if change["verb"] == "delete" or "fenced_at" in change:
            low = self.seen[self.versions[bisect.bisect_left(self.versions, first) - 1]]
        high = self.seen[self.versions[bisect.bisect_left(self.versions, last)]]
        survivors = dict(change["survivors"])
        return [max(low[p], min(high[p], survivors.get(p, NEVER))) for p in range(len(low))]

    def states(self, first, last):
        """How many changes there may have been at a version from `first` to `last`."""
        return range(sum(c["versions"][1] <= first for c in self.changes), sum(c["versions"][0] <= last for c in self.changes) + 1)

    def span(self, window):
        return slice(*np.searchsorted(self.columns["__time"], window))

    def below(self, span, offsets):
        limits = np.full(max(self.sources, len(offsets)), NEVER, "i4")
        limits[:len(offsets)] = offsets
        return self.columns["seq"][span] < limits[self.columns["src"][span]]

    def matches(self, rows, conditions):
        result = True
        for column, how, value in conditions:
            values = self.columns[column][rows]
            result = result & OPERATORS[how](values, value) & (values != NULL)
        return result

    def select(self, window, where, k, offsets, missing):
        span = self.span(window)
        keep = self.below(span, offsets) & (self.born[span] <= k) & (self.died[span] > k) & self.matches(span, where)
        for states, hidden in self.hidden:
            if k in states:
                keep[hidden[(hidden >= span.start) & (hidden < span.stop)] - span.start] = False
        for gap in missing:
            keep[slice(*np.searchsorted(self.columns["__time"][span], gap))] = False
        return span.start + np.flatnonzero(keep)

    def groups(self, q, rows):
        """Each row's group, how many groups there are, and their keys."""
        keys = [self.columns["__time"][rows] // key if key in PERIODS else self.columns[key][rows] for key in q["keys"]]
        group, n = number(keys, len(rows)) if keys else (np.zeros(len(rows), int), 1)
        example = np.zeros(n, int)
        example[group] = np.arange(len(rows))
        return group, n, [np.where(values[example] == NULL, NONE, values[example] * float(key if key in PERIODS else 1))
                          for key, values in zip(q["keys"], keys)]

    def answer(self, q, rows):
        """Every group of those rows, as one array for each column, before ORDER BY and LIMIT."""
        group, n, result = self.groups(q, rows)
        result += [self.aggregate(rows, group, n, *agg) for agg in q["aggs"]]
        if q["having"]:
            keep = np.bincount(group, minlength=n) >= q["having"]
            result = [column[keep] for column in result]
        return result

    def values(self, rows, column, only):
        """An aggregate's inputs, and which of them count."""
        values = self.columns[column or "seq"][rows]
        return values, (values != NULL) & self.matches(rows, [only] if only else [])

    def aggregate(self, rows, group, n, function, column, only, stands_for=None):
        """For an estimate, `stands_for` says as how many rows each one counts."""
        if not column and not only:
            return np.bincount(group, stands_for, n).astype(float)
        values, keep = self.values(rows, column, only)
        if stands_for is not None:
            keep &= stands_for > 0
            stands_for = stands_for[keep]
        group, values, factor = group[keep], values[keep], 1 if stands_for is None else stands_for
        if function in ("DISTINCT", "SKETCH"):
            pairs = np.sort(group.astype("i8") << 32 | values.view("u4"))
            return np.bincount(pairs[np.diff(pairs, prepend=-1) != 0] >> 32, minlength=n) * np.max(factor, initial=1).astype(float)
        counts, values = np.bincount(group, stands_for, n), values / (4 if column == "d" else 1)
        if function == "COUNT":
            return counts.astype(float)
        if function in ("MIN", "MAX"):
            result = np.full(n, np.inf if function == "MIN" else -np.inf)
            (np.minimum if function == "MIN" else np.maximum).at(result, group, values)
        else:
            result = np.bincount(group, values * factor, n) / (np.maximum(counts, 1) if function == "AVG" else 1)
        return np.where(counts, result, NONE)


def number(keys, length):
    """Each row's group, numbered from 0 in the order of the keys, and how many groups there are."""
    combined, size = np.zeros(length, "i8"), 1
    for values in keys:
        present = values != NULL
        low, high = (int(values[present].min()), int(values.max())) if present.any() else (0, 0)
        combined = combined * (high - low + 2) + np.where(present, values.astype("i8") - low + 1, 0)
        size *= high - low + 2
    if size > 8 * length:
        distinct, group = np.unique(combined, return_inverse=True)
        return group, len(distinct)
    used = np.zeros(size, bool)
    used[combined] = True
    numbers = np.cumsum(used)
    return numbers[combined] - 1, int(numbers[-1])


def parse(q, rows):
    """An answer's rows as numbers, whichever protocol they came by."""
    readers = [millis if key in PERIODS else code if key in STRINGS else float for key in q["keys"]]
    if q["kind"] == "listing":
        readers += [millis if column == "__time" else code if column in STRINGS else float for _, column, _ in q["aggs"]]
    else:
        readers += [float] * len(q["aggs"])
    return [tuple(NONE if value is None else float(read(value)) for read, value in zip(readers, row, strict=True))
            for row in json.loads(rows)]


def differs(q, got, groups):
    """Why `got` is not a right answer, or None. Where ORDER BY leaves ties, any of the tied groups is right."""
    keys, total = len(q["keys"]), len(groups[0])
    count = max(0, min(total - q["offset"], q["limit"] or total))
    if len(got) != count:
        return f"{len(got)} rows, not {count}"
    if len({row[:keys] for row in got}) != len(got):
        return "a group appears twice"
    if not got:
        return None
    named = np.flatnonzero(np.isin(groups[0], [row[0] for row in got]))
    if keys > 1:
        named = named[np.isin(groups[1][named], [row[1] for row in got])]
    right = {row[:keys]: row for row in zip(*(column[named].tolist() for column in groups))} if keys else {
        (): tuple(float(column[0]) for column in groups)}
    for row in got:
        if row != right.get(row[:keys]):
            return f"has {row}, not {right.get(row[:keys])}"
    if q["order"]:
        by = [-groups[i] if descending else groups[i] for i, descending in q["order"]]
        end = q["offset"] + count
        near = np.flatnonzero(by[0] <= np.partition(by[0], end - 1)[end - 1])
        best = near[np.lexsort([column[near] for column in reversed(by)])[q["offset"]:end]]
        for place, (row, group) in enumerate(zip(got, best)):
            if any(row[i] != groups[i][group] for i, _ in q["order"]):
                return f"has {row} in place {place}, where {tuple(float(column[group]) for column in groups)} belongs"
    return None

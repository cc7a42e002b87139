"""The table as the documents define it: which rows count at given offsets, under a given set of changes."""

from bisect import bisect_left
from collections import defaultdict

from record import to_ms, to_text
from workload import MINUTE, SECOND

LEVELS = (MINUTE, 10 * SECOND, SECOND)
FOREVER = (-(2**62), 2**62)


class Row:
    __slots__ = ("fields", "time", "src", "seq", "against")

    def __init__(self, fields):
        self.fields, self.time, self.src, self.seq = fields, fields["__time"], fields["src"], fields["seq"]
        self.against = 1  # The reasons not to count it. At first there is one: it is not yet saved or loaded.


def matches(row, where):
    return ("u" not in where or where["u"] == row.fields["u"]) and ("k" not in where or where["k"] == row.fields["k"])


def windows(query, now, missing):
    """The intervals that an answer stands for."""
    start, end = (to_ms(now) - query["last"] * SECOND, to_ms(now)) if "last" in query else query.get("window", FOREVER)
    for gap_start, gap_end in sorted((to_ms(gap["from"]), to_ms(gap["to"])) for gap in missing):
        if start < min(gap_start, end):
            yield start, min(gap_start, end)
        start = max(start, gap_end)
    if start < end:
        yield start, end


class Model:
    """Moves between states, either way, and keeps counts and sums by bucket of time so that answers are cheap."""

    def __init__(self, sends, changes):
        self.log = defaultdict(list)  # By partition, then offset. A malformed event is None.
        for send in sends:
            self.log[str(send["partition"])] += [None if isinstance(e, str) else Row(e) for e in send["events"]]
        self.loaded = {change["id"]: [Row(fields) for fields in change.get("rows", [])] for change in changes}
        lists = [*self.log.values(), *self.loaded.values()]
        self.rows = sorted((row for rows in lists for row in rows if row), key=lambda row: row.time)
        self.times = [row.time for row in self.rows]
        self.buckets = {level: sorted({time // level * level for time in self.times}) for level in LEVELS}
        self.cells = {level: defaultdict(lambda: defaultdict(lambda: [0, 0])) for level in LEVELS}
        self.offsets, self.applied = defaultdict(int), set()
        self.effects = {}  # By change: (row, reasons that it adds).

    def define(self, change, fence):
        """Works out what a change does. Changes are defined in the order in which they were made."""
        if change["what"] == "rollback":
            effect = [(row, -reasons) for row, reasons in self.effects.get(change["undoes"], [])]
        else:
            effect = [(row, -1) for row in self.loaded[change["id"]]]
        if change["what"] in ("replace", "delete"):
            for row in self.between(*change["interval"]):
                older = row.src in self.effects if row.src in self.loaded else row.seq < fence.get(row.src[1:], 0)
                if older and row.src != change["id"] and matches(row, change["where"]):
                    effect.append((row, 1))
        self.effects[change["id"]] = effect

    def move_to(self, offsets, applied):
        for partition, rows in self.log.items():
            old, new = self.offsets[partition], offsets.get(partition, 0)
            for row in filter(None, rows[min(old, new) : max(old, new)]):
                self._weigh(row, -1 if new > old else 1)
            self.offsets[partition] = new
        for change in self.applied ^ applied:
            for row, reasons in self.effects[change]:
                self._weigh(row, reasons if change in applied else -reasons)
        self.applied = applied

    def between(self, start, end):
        return self.rows[bisect_left(self.times, start) : bisect_left(self.times, end)]

    def answer(self, query, intervals):
        """The rows of the right answer, in the current state."""
        shape = query["shape"]
        if shape == "rows":
            rows = [row for interval in intervals for row in self.between(*interval) if not row.against]
            columns = ["k", "u", "w", *query["columns"]]
            return [[row.src, row.seq, to_text(row.time), *map(row.fields.get, columns)] for row in rows]
        groups = defaultdict(lambda: [0, 0])
        for interval in intervals:
            for time, src, k, count, total in self._cells(*interval, query, () if "u" in query else LEVELS):
                if count and query.get("k", k) == k:
                    by = {"total": 0, "keys": k, "minutes": time // MINUTE, "top": (src, k), "distinct": (src, k)}
                    group = groups[by.get(shape, src)]
                    group[0] += count
                    group[1] += total
        if shape == "total":
            return [groups.get(0, [0, None])]
        if shape == "top":
            return sorted(([*key, total] for key, (_, total) in groups.items()), key=lambda row: -row[2])[:3]
        if shape == "distinct":
            return [[k, sum(key[1] == k for key in groups)] for k in {k for _, k in groups}]
        return [[to_text(key * MINUTE) if shape == "minutes" else key, *sums] for key, sums in groups.items()]

    def _cells(self, start, end, query, levels):
        if not levels:
            for row in self.between(start, end):
                if not row.against and matches(row, query):
                    yield row.time, row.src, row.fields["k"], 1, row.fields["w"]
            return
        level, buckets = levels[0], self.buckets[levels[0]]
        first, last = -(-start // level) * level, end // level * level
        if first >= last:
            yield from self._cells(start, end, query, levels[1:])
            return
        for bucket in buckets[bisect_left(buckets, first) : bisect_left(buckets, last)]:
            for (src, k), (count, total) in self.cells[level][bucket].items():
                yield bucket, src, k, count, total
        yield from self._cells(start, first, query, levels[1:])
        yield from self._cells(last, end, query, levels[1:])

    def _weigh(self, row, reasons):
        sign = (row.against + reasons == 0) - (row.against == 0)
        row.against += reasons
        for level in LEVELS if sign else ():
            cell = self.cells[level][row.time // level * level][row.src, row.fields["k"]]
            cell[0] += sign
            cell[1] += sign * row.fields["w"]

"""The table, and events that make top-N hard."""

import json

import numpy as np

NULL = -2**31
LOADED = 1000  # `src` is an event's partition, or from here on the number of its load.
STRINGS = ["country", "skew", "flat"]
LONGS = ["src", "seq", "batch", "uid", "v", "w", "z"]  # `seq` is the offset that an event must get.
ROW = np.dtype([("__time", "i8"), *[(c, "i4") for c in STRINGS + LONGS], ("d", "i4"), ("bad", "?")])
SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000
BAD_LINES = ['{"__time": 12', '{"v": 1}', '{"__time": 5, "v": "seven"}', "[]", "not json", '{"__time": "soon"}']


def table_file(name, chunk, source, sort_by):
    sums = ["COUNT(*)", "SUM(v)", "SUM(w)", "SUM(z)"]
    types = {"__time": "timestamp", **dict.fromkeys(STRINGS, "string"), **dict.fromkeys(LONGS, "long"), "d": "double"}
    return dict(name=name, chunk=f"{chunk // SECOND}s", source=source, replicas=2, sort_by=[sort_by], indexes=["country"],
                columns=[dict(name=column, type=kind) for column, kind in types.items()],
                summaries=[dict(by=["country"], aggregates=sums + ["MIN(v)", "MAX(v)", "SUM(d)", "COUNT(v)"]),
                           dict(by=["src"], aggregates=sums + ["MAX(seq)", "SUM(seq)"]),
                           dict(by=["skew"], aggregates=sums), dict(by=["flat"], aggregates=sums)])


def live_times(rng, now, n):
    """Mostly now; some late by seconds, minutes or days, some early, and some exactly on a boundary."""
    late = rng.choice([300, 20 * SECOND, 5 * MINUTE, 2 * DAY, -15 * SECOND], n, p=[.93, .05, .008, .002, .01])
    times = now - (rng.random(n) * late).astype("i8")
    return times - times % rng.choice([1, SECOND, MINUTE], n, p=[.95, .045, .005])


def generate(rng, times, src, first_seq=0, batch=0):
    n = len(times)
    rows = np.zeros(n, ROW)
    rows["__time"], rows["src"], rows["seq"], rows["batch"] = times, src, first_seq + np.arange(n), batch
    rows["country"] = (rng.random(n) ** 2 * 24).astype(int)
    rows["skew"] = np.exp(rng.random(n) * np.log(200_000)).astype(int) * 7919 % 200_003
    rows["uid"] = rng.integers(-100_000, 400_000, n)
    rows["v"] = rng.integers(-1000, 1001, n)
    rows["w"] = rng.integers(0, 4, n)
    rows["d"] = rng.integers(-4000, 8000, n)  # In quarters, so that sums of doubles are exact in any order.

    # `flat` is uniform but for two kinds of keys. A decoy is frequent in one partition for a moment, and so leads on one
    # node. A sleeper is rarer wherever one looks, but is everywhere, and so wins in all.
    # Sleepers come and go at three paces, so that windows of any width have some.
    kind = rng.choice(5, n, p=[.849, .13, .016, .004, .001])
    decoy = ((times // (20 * SECOND) * 64 + src % 64) * 4 + rng.integers(0, 4, n)) * 7919
    sleepers = [(times // pace * 15 + rng.integers(0, 15, n)) * 104_729 for pace in (MINUTE, 5 * MINUTE, 30 * MINUTE)]
    rows["flat"] = np.choose(kind, [rng.integers(0, 60_000, n), decoy, *sleepers]) % 60_000
    rows["z"] = rng.integers(-100, 101, n) + np.where(kind, 60, -5)
    # A few keys have huge sums on one node that another's cancel.
    swing = rng.random(n) < .01
    rows["flat"][swing] = (times[swing] // MINUTE * 40 + rng.integers(0, 40, swing.sum())) * 1499 % 60_000
    rows["v"][swing] = np.where((times[swing] // (10 * SECOND) + src) % 2, 1_000_000, -1_000_000)

    for column, share in dict(country=.03, skew=.02, flat=.0005, uid=.0001, v=.1, w=.02, z=.3, d=.1).items():
        rows[column][rng.random(n) < share] = NULL
    return rows


def text(code):
    """Strings sort as their codes do. Code 0 is the empty string, which is not null."""
    return f"ü{code:06}" if code else ""


def code(string):
    return int(string[1:] or 0)


def lines(rows):
    for row in rows.tolist():
        event = {name: None if value == NULL else text(value) if name in STRINGS else value / 4 if name == "d" else value
                 for name, value in zip(ROW.names, row)}
        bad = event.pop("bad")
        yield (BAD_LINES[event["seq"] % len(BAD_LINES)] if bad else json.dumps(event, ensure_ascii=False)).encode()

"""Questions as data, so that one can be put in SQL, as a native query, and to the model.

    keys     columns, or a length of time to floor `__time` to
    aggs     [function, column, condition or None]
    where    conditions, each [column, operator, value]
    window   [from, to) in milliseconds; from NOW() if `relative`
    order    [place in keys + aggs, descending]; then `limit` and `offset`
    having   the least COUNT(*)
    estimate how one is allowed, if at all: by the "request", or by "functions" in the SQL
    budget   its `estimate_rows`
"""

import datetime

from .data import DAY, HOUR, MINUTE, SECOND, STRINGS, text

COUNT = ["COUNT", None, None]
SUM_V, SUM_W, SUM_Z = (["SUM", column, None] for column in "vwz")
ALL_TIME = [0, 4_000_000_000_000]
PERIODS = {10 * SECOND: "PT10S", MINUTE: "PT1M", HOUR: "PT1H", DAY: "P1D"}


def question(kind, keys, aggs, **more):
    return dict(kind=kind, keys=keys, aggs=aggs, where=[], window=ALL_TIME, relative=False, order=[], limit=None,
                offset=0, having=None, estimate=None, budget=None) | more


def census(**more):
    """What each partition and load contributes. Any event lost, doubled or swapped for another shows."""
    return question("census", ["src"], [COUNT, ["MAX", "seq", None], ["SUM", "seq", None], SUM_V], **more)


def weighed_census(**more):
    """A census in which each row weighs some 50 random bits, and not 11. No declared summary answers it."""
    return census(**more) | dict(aggs=census()["aggs"] + [["SUM", column, None] for column in ("uid", "z", "d")])


def listing(more_columns, **more):
    """Raw rows. To the model each row is a group of its own, whose maximum of a column is the row's value."""
    return question("listing", ["src", "seq"], [["MAX", column, None] for column in ["__time", "country", "uid", "v", *more_columns]], **more)


def condition(rng):
    return rng.choice([["country", "=", rng.randrange(6)], ["country", "<>", 1], ["country", "IN", [0, 2, 5]],
                       ["w", ">=", 2], ["v", "<", 0], ["v", ">=", -900], ["uid", "<", 100_000]])


def top(rng, simple):
    keys = rng.choice([["skew"], ["flat"], ["flat"], ["uid"]] + [["skew", "country"], ["flat", "w"], ["flat", "skew"],
                      ["country", "uid"], [MINUTE, "flat"]] * (not simple))
    rare = [["SUM", "d", None], ["MAX", "v", None], ["MIN", "v", None], ["COUNT", "v", None], ["AVG", "v", None],
            ["DISTINCT", "country", None], ["DISTINCT", "uid", None], ["SUM", "v", ["w", "=", 1]], ["COUNT", None, ["v", "<", 0]]]
    by = rng.choice([COUNT, COUNT, SUM_V, SUM_W, SUM_Z, SUM_Z] + [rng.choice(rare)] * 2 * (not simple))
    others = [agg for agg in rng.sample([COUNT, SUM_V, SUM_W] + [rng.choice(rare)] * (not simple), rng.randrange(3)) if agg != by]
    order, offset, having = [[len(keys), simple or rng.random() < .8]], 0, None
    if not simple:
        ties = [[i, rng.random() < .3] for i in range(len(keys))]
        order = rng.choice([order] * 4 + [order + ties] * 4 + [order + [[len(keys) + 1, True]] * bool(others), ties])
        offset, having = rng.choice([0] * 9 + [7]), rng.choice([None] * 19 + [2])
    return question("top", keys, [by, *others], order=order, limit=rng.choice([1, 3, 10, 10, 10, 25, 100, 100, 400]),
                    offset=offset, having=having)


def draw(rng, simple=False):
    """A `simple` one can be put as a native topN."""
    totals = [COUNT, SUM_V, ["MIN", "v", None], ["MAX", "v", None], ["SUM", "d", None]]
    distinct = ["DISTINCT", rng.choice(["uid", "flat", "skew"]), None]
    drawn = top(rng, simple) if simple or rng.random() < .6 else rng.choice([
        census(), census(), question("groups", ["country"], totals), question("groups", [], totals),
        question("groups", [rng.choice([MINUTE, HOUR])], totals[:2]), question("groups", [HOUR, "country"], totals[:2]),
        question("distinct", [], [distinct, COUNT]), question("distinct", ["country"], [distinct, COUNT])])
    if drawn["kind"] != "census" and rng.random() < .3:
        drawn["where"] = [condition(rng)]
    return drawn


def estimable(rng, named_sample=True):
    """A question that allows an estimate. Without `named_sample` it is a top-N of totals, which one sample of rows answers alone."""
    totals = [COUNT, SUM_V, SUM_W, SUM_Z, ["SUM", "d", None]]
    more = [["COUNT", "z", None], ["AVG", "v", None], ["AVG", "d", None], ["SUM", "v", ["w", "=", 1]], ["COUNT", None, ["v", "<", 0]]]
    aggs = rng.sample(totals + more * (rng.random() < .5), rng.randrange(1, 4))
    sketch = ["SKETCH", rng.choice(["uid", "uid", "flat"]), None]
    keys = rng.choice([[], [], ["country"], ["country"], ["src"], ["w"], [HOUR], [MINUTE, "w"]])
    ranked = rng.choice([["country"], ["country"], ["skew"], ["flat"], ["country", "w"]])
    ranking = question("top", ranked, [rng.choice([COUNT, SUM_W, aggs[0]]), *aggs[1:]], order=[[len(ranked), rng.random() < .9]],
                       limit=rng.choice([1, 5, 20]), offset=rng.choice([0] * 9 + [3]))
    drawn = ranking if not named_sample else rng.choice([
        *[ranking] * 3, *[question("groups", keys, aggs)] * 5, question("groups", keys, [sketch]), question("groups", keys, [sketch, *aggs]),
        rng.choice([top(rng, False), question("groups", ["country"], [["MAX", "v", None], ["AVG", "z", None]])])])
    where = rng.choice([[], [], [], [condition(rng)], [condition(rng)], [["skew", "=", rng.choice([1, 2, 50]) * 7919 % 200_003]]])
    return drawn | dict(where=where, estimate=rng.choice(["request", "request", "functions"]), budget=rng.choice([2000, 10_000, 40_000, 100_000]))


def iso(millis):
    return (datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=millis)).isoformat(timespec="milliseconds") + "Z"


def interval(window):
    return "/".join(map(iso, window))


def sql_condition(column, operator, value):
    literal = (lambda v: f"'{text(v)}'") if column in STRINGS else str
    return f"{column} {operator} " + (f"({', '.join(map(literal, value))})" if operator == "IN" else literal(value))


def sql_conditions(q):
    def instant(t):
        if q["relative"]:
            return f"NOW() {'-' if t < 0 else '+'} INTERVAL '{abs(t) // SECOND}' SECOND"
        return f"TIMESTAMP '{iso(t)[:-1].replace('T', ' ')}'"

    where = [f"__time {operator} {instant(t)}" for operator, t in zip([">=", "<"], q["window"]) if t not in ALL_TIME or q["relative"]]
    return where + [sql_condition(*c) for c in q["where"]]


def sql(table, q):
    def aggregate(function, column, only):
        call = dict(DISTINCT="COUNT(DISTINCT ", SKETCH="APPROX_COUNT_DISTINCT(").get(function, f"{function}(") + f"{column or '*'})"
        return call + (f" FILTER (WHERE {sql_condition(*only)})" if only else "")

    if q["kind"] == "listing":
        columns = q["keys"] + [column for _, column, _ in q["aggs"]]
        return f"SELECT {', '.join(columns)} FROM {table} WHERE {' AND '.join(sql_conditions(q)) or 'TRUE'}"
    columns = [f"TIME_FLOOR(__time, '{PERIODS[key]}')" if key in PERIODS else key for key in q["keys"]]
    calls = [aggregate(*agg) for agg in q["aggs"]]
    if q.get("estimate") == "functions":
        calls = [f"ESTIMATE({call})" for call in calls] + [f"ESTIMATE_{end}({calls[0]})" for end in ("LOW", "HIGH")]
    columns += calls
    clauses = {"SELECT": ", ".join(f"{column} AS c{i}" for i, column in enumerate(columns)), "FROM": table,
               "WHERE": " AND ".join(sql_conditions(q)),
               "GROUP BY": ", ".join(str(i + 1) for i in range(len(q["keys"]))),
               "HAVING": q["having"] and f"COUNT(*) >= {q['having']}",
               "ORDER BY": ", ".join(f"c{i}" + " DESC" * descending for i, descending in q["order"]),
               "LIMIT": q["limit"], "OFFSET": q["offset"]}
    return " ".join(f"{word} {clause}" for word, clause in clauses.items() if clause)

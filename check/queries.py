"""Queries. Each is a small description, from which both its SQL and (in model.py) its right answer follow."""

from record import call, to_text, wall_ms
from workload import DAY, HOUR, KEYS, MINUTE, SECOND, TABLE

TIMEOUT_MS = 15_000
SHAPES = {
    "total": "SELECT COUNT(*), SUM(w) FROM {}",
    "sources": "SELECT src, COUNT(*), SUM(w) FROM {} GROUP BY src",
    "keys": "SELECT k, COUNT(*), SUM(w) FROM {} GROUP BY k",
    "minutes": "SELECT TIME_FLOOR(__time, 'PT1M'), COUNT(*), SUM(w) FROM {} GROUP BY 1",
    "top": "SELECT src, k, SUM(w) AS s FROM {} GROUP BY src, k ORDER BY s DESC LIMIT 3",
    "distinct": "SELECT k, COUNT(DISTINCT src) FROM {} GROUP BY k",
    "rows": "SELECT src, seq, __time, k, u, w{columns} FROM {}",
    # From these two the judge also learns what a reply does not state: a fence, and the offsets of Druid's route.
    "witness": "SELECT src, COUNT(*), SUM(w), MIN(seq) FROM {} GROUP BY src",
    "druid": "SELECT src, COUNT(*) AS n, SUM(w) AS s, MAX(seq) AS m FROM {} GROUP BY src",
}
MIX = ["total", "sources", "sources", "sources", "keys", "minutes", "top", "distinct", "rows", "druid"]


def sql(query):
    def literal(ms):
        return "TIMESTAMP '" + to_text(ms)[:-1].replace("T", " ") + "'"

    tests = []
    if "window" in query:
        tests.append("__time >= {} AND __time < {}".format(*map(literal, query["window"])))
    if "last" in query:
        tests.append(f"__time >= NOW() - INTERVAL '{query['last']}' SECOND AND __time < NOW()")
    tests += [f"{column} = {query[column]!r}" for column in "ku" if column in query]
    rows = TABLE + (" WHERE " + " AND ".join(tests) if tests else "")
    return SHAPES[query["shape"]].format(rows, columns="".join(f", {name}" for name in query.get("columns", [])))


def ask(workload, broker, query, partial=False, cache=True, summaries=True, **notes):
    if query["shape"] == "druid":
        context = {"useCache": cache, "useSummaries": summaries, "timeout": TIMEOUT_MS}
        path, request = "/druid/v2/sql", {"resultFormat": "array", "context": context}
    else:
        path = "/v1/sql"
        request = {"allow_partial": partial, "cache": cache, "summaries": summaries, "timeout_ms": TIMEOUT_MS}
    request["query"], start = sql(query), workload.record.now()
    code, reply = call(broker.http, "POST", path, request, timeout=60)
    return workload.record.add(
        "answer", start, broker=broker.name, query=query, request=request, code=code, reply=reply, **notes
    )


def draw(workload, rng):
    query, now, kind = {"shape": rng.choice(MIX)}, wall_ms(), rng.random()
    if query["shape"] == "rows":
        start = rng.choice([now - 2 * SECOND, now - rng.randrange(MINUTE), rng.randrange(*workload.focus)])
        return query | {"window": [start, start + rng.randint(1, SECOND)], "columns": workload.added_columns[-2:]}
    if kind < 0.3 and query["shape"] != "druid":
        query["last"] = rng.choice([3, 20, 90, 3 * 3600])
    elif kind < 0.45:
        query["window"] = list(workload.focus)
    elif kind < 0.6:
        query["window"] = [workload.began - rng.choice([0, HOUR, 2 * DAY]), workload.began + DAY]
    elif kind < 0.75:
        edges = [rng.choice(workload.old_minutes) + rng.randrange(MINUTE), rng.randint(workload.began, now)]
        query["window"] = edges
    if rng.random() < 0.25:
        query["k"] = rng.choice(KEYS[:2])
    return query


def keep_asking(workload, broker, client):
    rng = workload.random(f"{broker.name} {client}")
    while not workload.stopping.wait(rng.uniform(0, 0.4) / workload.pace):
        query = draw(workload, rng)
        ask(workload, broker, query, partial=rng.random() < 0.5, cache=rng.random() < 0.6, summaries=rng.random() < 0.7)

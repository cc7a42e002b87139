#!/usr/bin/env python3
"""Two tables that differ only in hidden rows give a user with a row filter the same replies, and the right ones.

Promise: SECURITY.md, "no guess at a hidden value changes the status, the error, `missing`, or the time that a query takes".

This is a search, and has no one cause. Generated queries, some of them failing or at the edge of a limit, go to both tables through
each protocol. They meet rows in a tail, in local and in cold files, in summaries and in rolled-up days. The hidden rows have the same
times in both tables, since those are not hidden: see secure_hidden_rows_show_their_times. SEED and QUERIES vary the search.

Right: the two replies are equal, and an answer is the one that an admin gets with the row filter written out.
"""
import random, re
from concurrent.futures import ThreadPoolExecutor
from _secure import *

SEED, QUERIES = int(os.environ.get("SEED", 1)), int(os.environ.get("QUERIES", 250))
TABLES, ROWS = ["twin_a", "twin_b"], 24_000
COLUMNS = {"tenant": "string", "email": "string", "kind": "string", "id": "long", "n": "long", "x": "double", "ok": "boolean", "tags": "string[]", "j": "json"}
SUMMARIES = [
    {"by": ["tenant", "kind", "ok"], "aggregates": ["COUNT(*)", "SUM(n)", "MIN(n)", "MAX(x)", "SUM(x)", "APPROX_COUNT_DISTINCT(email)", "SUM(n) FILTER (WHERE n > 5)"]},
    {"by": ["tenant", "UPPER(kind)"], "aggregates": ["COUNT(*)", "SUM(n)"], "where": "n > 50"},
    {"by": ["tenant"], "aggregates": ["COUNT(*)", "SUM(n)"], "where": "kind = 'secret'"},
    {"sort_by": ["email"], "columns": ["tenant", "email", "n"]},
]
ROW_FILTERS = ["tenant = 'acme'", "LOWER(tenant) LIKE 'ac%' AND ok", "tenant = 'acme' AND JSON_VALUE(j, '$.a') <> '3'"]
GUESSES = [
    "kind = 'secret'", "kind = 'k1'", "kind IN ('k0', 'k2', 'secret')", "kind IS NULL", "kind <> 'k3'", "ok", "NOT ok", "n > 50", "n > 5", "n >= 1000000",
    "n = 7", "n IS NULL", "id = 1000003", "id = 424242", "email LIKE 'ceo%'", "email LIKE '%7@%'", "email = 'u77@acme.example'", "email > 'v'", "x > 1000",
    "x < 3.5", "ARRAY_CONTAINS(tags, 'secret')", "ARRAY_CONTAINS(tags, 't1')", "JSON_VALUE(j, '$.secret') = 'yes'", "JSON_VALUE(j, '$.a') > 2",
    "tenant = 'rival'", "100 / (n - 1000000) < 1", "100 / (n - 7) > 1", "CAST(JSON_VALUE(j, '$.a') AS BIGINT) > 1", "n * 10000000000000 > 5",
    "REGEXP_LIKE(email, '^u[0-9]1')", "LENGTH(REPEAT(kind, 100)) > 1",
]
COSTLY = "LENGTH(BTRIM(LPAD(tenant, 1000000, 'a'), LPAD(tenant, 1000, 'b'))) > 0"
KEYS = ["kind", "ok", "tenant", "UPPER(kind)", "email", "id", "n / 10", "x", "JSON_VALUE(j, '$.a')", "ARRAY_LENGTH(tags)", *(f"DATE_TRUNC('{it}', __time)" for it in ("day", "hour", "minute"))]
AGGREGATES = [
    "COUNT(*)", "SUM(n)", "MIN(n)", "MAX(x)", "SUM(x)", "APPROX_COUNT_DISTINCT(email)", "SUM(n) FILTER (WHERE n > 5)", "COUNT(n)", "MAX(email)", "MIN(__time)",
    "COUNT(DISTINCT email)", "COUNT(DISTINCT kind) FILTER (WHERE ok)", "MAX(JSON_VALUE(j, '$.a'))", "SUM(CAST(JSON_VALUE(j, '$.a') AS BIGINT))", "MAX(id)",
]
TODAY = now_ms() // DAY * DAY
# The first is rolled up, the second is cold, and the third stays on the servers.
DAYS = [TODAY - 20 * DAY, TODAY - 6 * DAY, TODAY - DAY]
date = lambda millis: time.strftime("%Y-%m-%d", time.gmtime(millis / 1000))


def rows(table, start, count):
    """A third is acme's. The hidden rows of the first table are like acme's, and those of the second are as unlike them as can be."""
    own, hidden = random.Random(start), random.Random(table)
    for i in range(count):
        rng = hidden if i % 3 else own
        maybe = lambda value: None if rng.random() < 0.1 else value
        row = {
            "__time": start + i * (3 * HOUR // count), "tenant": "rival" if i % 3 else "acme", "email": f"u{rng.randrange(5000)}@acme.example",
            "kind": maybe(f"k{rng.randrange(4)}"), "id": start // DAY % 2 * 10**9 + 1000000 + i, "n": maybe(rng.randrange(100)), "x": maybe(rng.randrange(40) / 4),
            "ok": maybe(rng.random() < 0.7), "tags": maybe([f"t{rng.randrange(3)}" for _ in range(rng.randrange(3))]), "j": {"a": maybe(rng.randrange(5))},
        }
        if i % 3 and table == TABLES[1]:
            row |= {"kind": "secret", "id": 424242, "n": 1000000, "x": 1e300 / 7, "tags": ["secret"], "j": {"a": "text", "secret": "yes"}}
            row["email"] = "ceo" + "o" * (500_000 if i == 1 else i % 9) + f"{i}@rival.example"
        yield row


def generate(rng):
    """A query of the table `{}`, which has one right answer."""
    few = lambda options, least, most: rng.sample(options[: rng.choice([4, 7, len(options)])], rng.randint(least, most))
    start = rng.choice([DAYS[0], DAYS[0], DAYS[0] + 90_000, DAYS[1], DAYS[1], DAYS[1] + 90_000, DAYS[2], DAYS[2], TODAY])
    guesses = few(GUESSES, 0, 2)
    if guesses and rng.random() < 0.1:
        guesses.append(COSTLY)
    elif rng.random() < 0.2:
        guesses = [f"({' OR '.join(few(GUESSES, 2, 3))})"]
    source = "FROM {} WHERE " + " AND ".join([f"__time >= MILLIS_TO_TIMESTAMP({start})", *guesses])
    if rng.random() < 0.2:
        order = rng.choice(["__time DESC", "__time", "n DESC, __time", "id DESC, __time", "email, __time", "n NULLS LAST, __time DESC"])
        return f"SELECT __time, email, n, x, ok, tags, j {source} ORDER BY {order} LIMIT {rng.choice([1, 10, 2000])}"
    keys, aggregates = few(KEYS, 0, 2), few(AGGREGATES, 1, 3)
    positions = ", ".join(str(it + 1) for it in range(len(keys)))
    top = rng.choice([f"ORDER BY {positions}", f"ORDER BY {len(keys) + 1} DESC, {positions} LIMIT 7"])
    return f"SELECT {', '.join(keys + aggregates)} {source} " + (f"GROUP BY {positions} {top}" if keys else "")


def without_names(reply):
    if isinstance(reply, dict):
        reply = {name: value for name, value in reply.items() if name not in ("as_of", "query_id")}
    return re.sub("twin_[ab]", "twin", repr(reply))


def postgres(query, token):
    with pg_connect(token) as link:
        pg_send(link, b"Q", query.encode() + b"\0")
        return pg_read(link)


def export(cluster, query, token):
    """The frames of an export, but for those that tell of its progress and its version."""
    status, body = cluster.call("/v1/export", {"query": query}, token)
    frames = []
    while status == 200 and body:
        end = 5 + int.from_bytes(body[1:5], "little")
        frames, body = frames + [body[:1] + re.sub(rb'"version":\d+', b"", body[5:end])] * (body[:1] != b"P"), body[end:]
    return frames or (status, body)


def main():
    with Cluster("--threads", "2", "--summary-rows", "1000", "--expiry-undo", "2s", *HASTY, *os.environ.get("FLAGS", "").split(), token=ADMIN) as cluster:
        for table in TABLES:
            spec = cluster.create(table, COLUMNS, summaries=SUMMARIES, indexes=["id", "email"], tuning="off", chunk="1h")
            cluster.load(table, (row for day in DAYS for row in rows(table, day, ROWS)))
            status, reply = cluster.call(f"/v1/tables/{table}?confirm=true", {**spec, "keep": {"local": "4d", "raw": "10d"}}, method="PUT")
            need(status == 200, f"an update got {status} {reply}")
            cluster.append(table, list(rows(table, TODAY, 1500)))
        count = lambda table, start: cluster.sql(f"SELECT COUNT(id) FROM {table} WHERE __time >= MILLIS_TO_TIMESTAMP({start})", cache=False)[1]
        is_ready = lambda table: count(table, DAYS[0]).get("code") == "rows_gone" and count(table, TODAY).get("rows") == [[1500]]
        need(until(lambda: all(map(is_ready, TABLES)), 120, 0.5), "the first day was not rolled up")
        for table in TABLES:
            deletion = {"where": "email LIKE 'u12%'", "interval": f"{date(DAYS[1])}/2100-01-01"}
            status, reply = cluster.call(f"/v1/tables/{table}/delete", deletion)
            need(status == 200, f"a deletion got {status} {reply}")
        tokens = []
        for i, condition in enumerate(ROW_FILTERS):
            tokens.append(user(cluster, f"user{i}", TABLES[0], ["read"], condition))
            need(cluster.call(f"/v1/users/user{i}/grants", {"table": TABLES[1], "rights": ["read"], "where": condition})[0] == 200, "a grant failed")

        def compare(what, ask):
            first, second = (ask(table) for table in TABLES)
            shown = [without_names(it) for it in (first, second)]
            promised(shown[0] == shown[1], f"{what} gets {shown[0][:300]} or {shown[1][:300]}, by what is hidden")
            return second

        # Only the second table has rows in the summary that answers this, and none has minutes.
        secret = "SELECT DATE_TRUNC('minute', __time), COUNT(*) FROM {} WHERE kind = 'secret' GROUP BY 1"
        compare(secret, lambda table: cluster.sql(secret.format(table), tokens[0])[1])

        def check(number):
            rng = random.Random(f"{SEED} {number}")
            query, who = generate(rng), rng.choice([0, 0, 1, 2])
            token, options = tokens[who], rng.choice([{}, {"cache": False}, {"summaries": False}, {"allow_partial": True}, {"estimate": True}])
            reply = compare(f"{query} {options} of user{who}", lambda table: cluster.sql(query.format(table), token, **options)[1])
            written_out = query.format(TABLES[0]).replace(" WHERE __time", f" WHERE {ROW_FILTERS[who]} AND __time")
            right = cluster.sql(written_out, **{**options, "estimate": False})[1]
            # An admin's scan may skip a costly or failing condition, and needs no rolled-up day that is known to have no match.
            excuses = {"too_large": [COSTLY], "invalid_query": ["100 / (n - 7)"], "rows_gone": ["kind = 'secret'", "tenant = 'rival'"]}
            if "rows" in right and not any(it in query for it in excuses.get(reply.get("code"), [])):
                promised(reply.get("rows") == right["rows"], f"{query} {options} gives user{who} {str(reply)[:300]}, and an admin {str(right['rows'])[:200]}")
            door = rng.choice([
                lambda text: postgres(text, token),
                lambda text: export(cluster, text, token),
                lambda text: cluster.call("/druid/v2/sql", {"query": text}, token),
                lambda text: cluster.sql("EXPLAIN " + text, token)[1],
            ])
            if number % 3 == 0:
                compare(f"through another door, {query} of user{who}", lambda table: door(query.format(table)))
            return reply.get("code", "answered")

        with ThreadPoolExecutor(3) as pool:
            outcomes = list(pool.map(check, range(QUERIES)))
        print({it: outcomes.count(it) for it in set(outcomes)})
        need(outcomes.count("answered") > QUERIES // 3, "too few queries were answered")

        window = {"intervals": [f"{date(DAYS[1])}/2100-01-01"], "granularity": "all"}
        for native in [
            {"queryType": "timeBoundary"},
            {"queryType": "dataSourceMetadata"},
            {"queryType": "segmentMetadata", "merge": True, "analysisTypes": ["cardinality", "minmax", "size", "interval"]},
            {"queryType": "search", **window, "query": {"type": "contains", "value": "sec"}},
            {"queryType": "topN", **window, "dimension": "kind", "metric": "c", "threshold": 3, "aggregations": [{"type": "count", "name": "c"}]},
        ]:
            compare(str(native), lambda table: cluster.call("/druid/v2", {**native, "dataSource": table}, tokens[0]))
        for path in ["/v1/tables/{}/timeline", "/druid/v2/datasources/{}"]:
            compare(path, lambda table: cluster.call(path.format(table), token=tokens[0]))
        for (name,) in cluster.rows("SELECT TABLE_NAME FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = 'sys' AND TABLE_NAME <> 'queries'"):
            shown = cluster.sql(f"SELECT * FROM sys.{name}", tokens[0])[1].get("rows")
            if name == "usage":
                # A user may know how many queries it has sent, but not what they cost.
                shown = cluster.rows("SELECT * FROM sys.usage WHERE cpu_us IS NOT NULL OR user_name IS DISTINCT FROM 'user0'", token=tokens[0])
            promised(not shown, f"sys.{name} shows {str(shown)[:300]}")


run(main)

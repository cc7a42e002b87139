#!/usr/bin/env python3
"""Checks V8 to V10 of PROMISES.md: what a materialized view computes again, and how it meets every other feature."""
from _corrections_kit import SMALL, START, gives, refuses, saved, within
from _secure import ADMIN, user
from harness import DAY, HOUR, Cluster, need, promised, run, until

MINUTE, ALL = HOUR // 60, None
HOURLY = "SELECT DATE_TRUNC('hour', __time) AS __time, k, SUM(v) AS v FROM t GROUP BY 1, 2"
# Each query, and the most time that a refresh after one event may compute.
SHAPES = {
    "SELECT * FROM t WHERE v > 1": 10 * MINUTE,
    "SELECT FLOOR(__time TO MINUTE) AS __time, COUNT(DISTINCT k) AS n FROM t GROUP BY 1": 10 * MINUTE,
    HOURLY: HOUR,
    "SELECT TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata') AS __time, MAX(v) AS v FROM t GROUP BY 1 HAVING COUNT(*) > 1": 2 * DAY,
    "SELECT DATE_TRUNC('month', __time) AS __time, COUNT(*) AS n FROM t GROUP BY 1": 31 * DAY,
    "SELECT DATE_TRUNC('hour', e.__time) AS __time, o.owner, SUM(e.v) AS v FROM t e JOIN owners o USING (k) GROUP BY 1, 2": HOUR,
    "SELECT __time, k, RANK() OVER (PARTITION BY __time ORDER BY v DESC, k) AS r FROM hourly": HOUR,
    "SELECT __time, v FROM t UNION ALL SELECT __time, v FROM hourly": HOUR,
    "SELECT c.__time, COUNT(i.v) AS n FROM t c LEFT JOIN t i ON i.k = c.k AND i.__time BETWEEN c.__time - INTERVAL '15' HOUR "
    "AND c.__time GROUP BY 1": 3 * DAY,
    "SELECT c.__time, COUNT(i.v) AS n FROM t c LEFT JOIN t i ON i.k = c.k AND i.__time BETWEEN c.__time - INTERVAL '1' HOUR "
    "AND c.__time GROUP BY 1": 2 * HOUR + 10 * MINUTE,
    "SELECT __time, v FROM t c WHERE NOT EXISTS (SELECT 1 FROM t i WHERE i.k = c.k AND i.__time > c.__time AND i.__time < c.__time "
    "+ INTERVAL '1' HOUR)": 2 * HOUR + 10 * MINUTE,
    "SELECT c.__time, COUNT(*) AS n FROM t c JOIN t i ON i.k = c.k AND i.__time <= c.__time GROUP BY 1": ALL,
    "SELECT __time, SUM(v) OVER (ORDER BY __time, k) AS total FROM hourly": ALL,
    "SELECT __time, v * 1.0 / (SELECT SUM(v) FROM t) AS part FROM hourly": ALL,
    "SELECT MIN(__time) AS __time, k FROM t GROUP BY 2": ALL,
    "SELECT * FROM t ORDER BY v DESC, __time LIMIT 3": ALL,
    "SELECT __time + INTERVAL '1' DAY AS __time, v FROM t": ALL,
    "SELECT k, SUM(v) AS v FROM t GROUP BY 1": ALL,
}


def row(offset, v, k="a"):
    return {"__time": START + offset, "k": k, "v": v}


def equals(c, name, query, after, **fields):
    """Refreshes the view, and compares it with its query."""
    c.rows(f"REFRESH MATERIALIZED VIEW {name}")
    wanted = c.rows(query, **fields)
    found = [it[:len(wanted[0])] if wanted else it for it in c.rows(f"SELECT * FROM {name}", **fields)]
    promised(sorted(found, key=str) == sorted(wanted, key=str), f"after {after}, the view of {query} has {found}, not {wanted}")


def state(c, name, column):
    return c.rows(f"SELECT {column} FROM sys.materialized_views WHERE table_name = '{name}'")[0][0]


def create(c, name, query, **fields):
    """The view is refreshed only when it is told to be. Its lookback may be too short for its query."""
    lookback = "1h" if " t i " in query else "0s"
    return c.rows(f"CREATE MATERIALIZED VIEW {name} WITH (every = '1d', lookback = '{lookback}') AS {query}", **fields)


def check_shapes(c):
    c.create("t", {"k": "string", "v": "long"})
    c.load("t", [row(-step * 7 * HOUR, step, "ab"[step % 2]) for step in range(300)])
    c.create("owners", {"k": "string", "owner": "string"}, key=["k"])
    saved(c, "owners", [{"__time": START, "k": k, "owner": k.upper()} for k in "ab"])
    c.rows(f"CREATE VIEW hourly AS {HOURLY}")
    views = [(f"shape{number}", query, most) for number, (query, most) in enumerate(SHAPES.items())]
    for name, query, _ in views:
        create(c, name, query)
    saved(c, "t", [row(-7 * HOUR + 31 * MINUTE, 1000)])
    for name, query, most in views:
        equals(c, name, query, "a late event")
        promised(most is ALL or 0 < (took := state(c, name, "computed_ms")) <= most, f"{query} computed {most and took} ms again")
    replaced = within(START - 2 * DAY, START - DAY)
    c.rows("DELETE FROM t WHERE v IN (0, 50, 299)")
    c.rows(f"REPLACE INTO t OVERWRITE WHERE {replaced} SELECT __time, 'b' AS k, v + 1 AS v FROM t WHERE {replaced}")
    saved(c, "owners", [{"__time": START, "k": "a", "owner": "other"}])
    for name, query, _ in views:
        equals(c, name, query, "a deletion, a replacement and a changed key")
        c.rows(f"DROP MATERIALIZED VIEW {name}")

    for query in ("SELECT DATE_TRUNC('day', __time) AS __time, COUNT(*) AS n FROM t GROUP BY 1",
                  "SELECT __time AT TIME ZONE 'America/Lima' AS __time, v FROM t"):
        create(c, "zoned", query, time_zone="Asia/Tokyo")
        saved(c, "t", [row(-DAY + 16 * HOUR, 5)])
        equals(c, "zoned", query, "an event", time_zone="Asia/Tokyo")
        c.rows("DROP MATERIALIZED VIEW zoned")


def check_refusals(c):
    c.rows("CREATE VIEW recent AS SELECT * FROM t WHERE __time > NOW() - INTERVAL '1' DAY")
    c.create("rolled", {"k": "string", "v": "long"}, keep={"raw": "30d"}, summaries=[{"by": ["k"], "aggregates": ["SUM(v)"]}])
    for query, words in {
        "SELECT * FROM recent": "current time",
        "SELECT CURRENT_DATE AS d, COUNT(*) AS n FROM t": "current time",
        "SELECT table_name FROM sys.segments": "system table",
        "SELECT ESTIMATE(COUNT(*)) AS n FROM t": "estimate",
        "SELECT ? AS n": "parameters",
        "SELECT * FROM rolled": "keep.raw",
        "SELECT DATE_TRUNC('hour', __time) AS __time, COUNT(*) AS n FROM t GROUP BY ROLLUP (1)": "time",
        "SELECT * FROM t WITH NO DATA": "WITH NO DATA",
    }.items():
        refuses(c, f"CREATE MATERIALIZED VIEW v AS {query}", words)
    refuses(c, "CREATE MATERIALIZED VIEW v WITH (every = '0s') AS SELECT 1 AS n", "at least")
    refuses(c, "CREATE MATERIALIZED VIEW v WITH (often = '1s') AS SELECT 1 AS n", "two options")
    create(c, "of_summary", HOURLY.replace("FROM t", "FROM rolled"))

    create(c, "v", HOURLY)
    for sql in ("INSERT INTO v SELECT * FROM v", "DELETE FROM v", "REPLACE INTO v OVERWRITE ALL SELECT * FROM v", "DROP TABLE v", "DROP VIEW v"):
        refuses(c, sql, "is a materialized view")
    refuses(c, "DROP TABLE t", "view")
    refuses(c, "REFRESH MATERIALIZED VIEW t", "is a table")
    spec = c.call("/v1/tables/v")[1]
    for reply in (c.call("/v1/tables/v/events", b'{"__time": "2027-01-01"}'), c.call("/v1/tables/v/loads", {}),
                  c.call("/v1/tables/v/delete", {"where": "v = 1"}), c.call("/v1/tables/t", method="DELETE"),
                  c.call("/v1/tables/v?confirm=true", {**spec, "retention": "9000d"}, method="PUT")):
        promised(400 <= reply[0] < 500 and "materialized view" in reply[1]["message"], f"a change got {reply}")
    promised((reply := c.call("/v1/tables/v", {**spec, "sort_by": ["k"]}, method="PUT"))[0] == 200, f"a new sort key got {reply}")
    equals(c, "v", HOURLY, "all refusals")


def check_sketches(c):
    query = "SELECT DATE_TRUNC('day', __time) AS __time, DS_THETA(v) AS seen FROM t GROUP BY 1"
    create(c, "reach", query)
    saved(c, "t", [row(0, 123_456)])
    c.rows("REFRESH MATERIALIZED VIEW reach")
    gives(c, "SELECT CAST(THETA_SKETCH_ESTIMATE(DS_THETA(seen)) AS BIGINT) FROM reach", c.rows("SELECT COUNT(DISTINCT v) FROM t"))
    c.rows("DROP MATERIALIZED VIEW reach")


def check_rights_and_age(c):
    tenant, reader = user(c, "tenant", "v", ["read"], "k = 'a'"), user(c, "reader", "t", ["read"])
    gives(c, "SELECT DISTINCT k FROM v", [["a"]], token=tenant)
    gives(c, "SELECT * FROM sys.materialized_views", [], token=tenant)
    gives(c, "SELECT query, offsets FROM sys.materialized_views", [[None, "{}"]], token=user(c, "whole", "v", ["read"]))
    refuses(c, "SELECT * FROM v", "no table v", token=reader)
    refuses(c, "REFRESH MATERIALIZED VIEW v", "no admin right", token=tenant)
    refuses(c, "CREATE MATERIALIZED VIEW w AS SELECT * FROM t", "only an admin", token=reader)

    promised(until(lambda: c.sql("SELECT COUNT(*) FROM v", max_lag_ms=0)[1].get("stale") == []), "a level view is stale")
    c.rows("INSERT INTO t SELECT * FROM t WHERE v = 5")
    promised((reply := c.sql("SELECT COUNT(*) FROM v", max_lag_ms=0))[1].get("code") == "stale", f"a view that is behind gave {reply}")
    need(until(lambda: c.sql("SELECT COUNT(*) FROM v")[1].get("stale"), 60), "a view that is behind was never stale")
    promised("refresh" in str(stale := c.sql("SELECT COUNT(*) FROM v", token=tenant)[1]["stale"]), f"it is stale by {stale}")


def check_names(c):
    c.rows("CREATE TABLE model AS SELECT * FROM t WHERE v < 10")
    c.rows("CREATE VIEW middle AS SELECT * FROM model")
    create(c, "low", "SELECT * FROM middle")
    create(c, "high", "SELECT DATE_TRUNC('day', __time) AS __time, SUM(v) AS v FROM low GROUP BY 1")
    daily = "SELECT DATE_TRUNC('day', __time), SUM(v) FROM middle GROUP BY 1"
    c.rows("CREATE TABLE next AS SELECT *, 1 AS more FROM t WHERE v > 290")
    c.rows("ALTER TABLE model RENAME TO backup")
    refuses(c, "REFRESH MATERIALIZED VIEW high", "no table")
    refuses(c, "REFRESH MATERIALIZED VIEW high", "is told why", token=user(c, "keeper", "high", ["admin"]))
    promised("no table" in (error := state(c, "low", "error")), f"the view's error is {error}")
    refuses(c, "ALTER MATERIALIZED VIEW high RENAME TO model", "made of itself")
    c.rows("ALTER TABLE next RENAME TO model")
    c.rows("DROP TABLE backup CASCADE")
    equals(c, "high", daily, "a table has taken another's name")
    c.rows("CREATE OR REPLACE VIEW middle AS SELECT __time, k, 2 * v AS v FROM model")
    c.rows("ALTER MATERIALIZED VIEW high RENAME TO top")
    equals(c, "top", daily, "a view below was replaced")
    refuses(c, "DROP MATERIALIZED VIEW low", "top reads low")
    c.rows("DROP TABLE model CASCADE")
    gives(c, "SELECT table_name FROM sys.materialized_views ORDER BY 1", [["of_summary"], ["v"]])


def check_expiry_and_erasure(c):
    spec = c.create("people", {"k": "string", "v": "long"}, dedupe={"by": ["v"], "within": "1h"})
    c.load("people", [row(-20 * DAY, 1, "old"), row(0, 2, "ada"), row(0, 3, "bob")])
    create(c, "copied", "SELECT * FROM people")
    create(c, "counted", "SELECT k, COUNT(*) AS n FROM copied GROUP BY 1")
    saved(c, "people", [row(HOUR, 4, "cy"), row(HOUR, 4, "cy")], partition=None)
    need(c.call("/v1/tables/people?confirm=true", {**spec, "retention": "10d"}, method="PUT")[0] == 200, "the retention was refused")
    equals(c, "counted", "SELECT k, COUNT(*) FROM people GROUP BY 1", "expiry and a repeated event")

    c.rows("DELETE FROM people WHERE k = 'ada'")
    # The table's own files lose her, and then nothing but the views keeps the erasure from being done.
    stored = "SELECT SUM(num_rows) FROM sys.segments WHERE table_name = '{}'".format
    masks = "SELECT COUNT(*) FROM sys.masks WHERE table_name = 'people'"
    before = c.rows(stored("people"))[0][0]
    c.rows("REFRESH MATERIALIZED VIEW copied")
    need(until(lambda: c.rows(stored("people"))[0][0] < before and c.rows(stored("copied")) == [[2]], 120), "nothing was purged")
    if c.rows("SELECT * FROM counted WHERE k = 'ada'"):
        promised(not until(lambda: c.rows(f"{masks} AND EXISTS (SELECT * FROM counted WHERE k = 'ada')") == [[0]], 3)
                 or not c.rows("SELECT * FROM counted WHERE k = 'ada'"), "the erasure was done while a view had its row")
    c.rows("REFRESH MATERIALIZED VIEW counted")
    promised(until(lambda: c.rows(masks) == [[0]], 120), "the erasure was never done")
    gives(c, stored("counted"), [[2]])


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", token=ADMIN) as c:
        for check in (check_shapes, check_sketches, check_refusals, check_rights_and_age, check_names, check_expiry_and_erasure):
            check(c)


run(main)

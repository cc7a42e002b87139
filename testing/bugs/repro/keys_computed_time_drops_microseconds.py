"""A timestamp that a query or an `as` computes loses its microseconds, so an older version wins and two keys become one.

Promise: KY1 (docs/guides/changing-rows.md): the highest version wins, and a key rejects finer digits.
Right: by that guide's rule, an `INSERT` keeps the digits of a version that its outermost list reads, and otherwise fails and stores nothing,
unless it cuts them off. Whole milliseconds are always taken. An `as` keeps the digits wherever it does not cut them off.
"""
import datetime

import psycopg
from _drivers_kit import ONE_OF_EACH, session
from _keys_kit import create, has_saved
from harness import Cluster, need, promised, run

SECOND = "2026-01-01 10:00:00"
ROW = "(VALUES (@, TIMESTAMP '#', '~')) AS g (id, v, state)"
STAGED = "FROM staged WHERE w = '#'"
# An @ is the id, a # the time, a ^ its fraction and a ~ the state.
KEPT = [
    "VALUES (@, '#', '~')",
    "VALUES (@, TIMESTAMP '#', '~'), (-1, TIMESTAMP '2026-01-01', 'other')",
    "VALUES (@, '#+00'::timestamptz, '~')",
    "VALUES ROW(@, CAST('#' AS TIMESTAMP), '~')",
    "VALUES (@, {ts '#'}, '~')",
    "VALUES (@, TO_TIMESTAMP('#', 'YYYY-MM-DD HH24:MI:SS.US'), '~')",
    "VALUES (@, TO_TIMESTAMP('#'), '~')",
    "VALUES (@, TO_TIMESTAMP(1767261600.^), '~')",
    "VALUES (@, TIME_PARSE('01.01.2026 10:00:00.^', 'dd.MM.yyyy HH:mm:ss.SSSSSS'), '~')",
    "SELECT @, TIMESTAMP '#', '~' AS group",
    "WITH other AS (SELECT 1) (SELECT @, TIMESTAMP '#', '~' FROM other)",
    f"SELECT @, w, '~' {STAGED} ORDER BY w LIMIT 1",
    f"SELECT @, MAX(w), '~' {STAGED}",
    f"SELECT @, CAST(MAX(w) AS TIMESTAMP), '~' {STAGED}",
    f"SELECT @, CAST(w AS TIMESTAMP), '~' {STAGED}",
    f"SELECT @, CAST(w AS TIMESTAMP), '~' {STAGED} AND w::timestamp BETWEEN '2026-01-01' AND '2026-01-31 23:59:59.999999'",
    f"SELECT @, TRY_CAST(w AS TIMESTAMP), '~' {STAGED}",
    f"SELECT @, TO_TIMESTAMP(seconds), '~' {STAGED}",
    "SELECT @, CAST(u AS TIMESTAMP), '~' FROM UNNEST(ARRAY['#']) AS a (u)",
]
REFUSED = [
    "VALUES (@, TIMESTAMP '#' + INTERVAL '1' DAY, '~')",
    "VALUES (@, INTERVAL '1' HOUR + TIMESTAMP '#', '~')",
    f"VALUES (@, TIMESTAMP '{SECOND}' + INTERVAL '^ microseconds', '~')",
    f"VALUES (@, TIMESTAMP '{SECOND}' + INTERVAL '0.^' SECOND, '~')",
    f"VALUES (@, TIMESTAMP '{SECOND}' + (INTERVAL '0' DAY + '^ microseconds'), '~')",
    f"SELECT @, __time + CAST(RIGHT(w, 6) || ' microseconds' AS INTERVAL), '~' {STAGED}",
    f"VALUES (@, TIME_SHIFT(TIMESTAMP '{SECOND}', 'PT0.^S', 1), '~')",
    "VALUES (@, TIMESTAMPADD(HOUR, 1, TIMESTAMP '#'), '~')",
    "VALUES (@, TIMESTAMP '#' AT TIME ZONE 'Europe/Berlin', '~')",
    "VALUES (@, TIMESTAMPTZ '#+00' AT TIME ZONE 'Europe/Berlin', '~')",
    "VALUES (@, COALESCE(NULL, TIMESTAMP '#', NOW()), '~')",
    "VALUES (@, NULLIF(TIMESTAMP '#', TIMESTAMP '2020-01-01'), '~')",
    "VALUES (@, GREATEST(TIMESTAMP '#', TIMESTAMP '2026-01-01 10:00:00.121'), '~')",
    "VALUES (@, LEAST(TIMESTAMP '#', TIMESTAMP '2026-01-01 10:00:00.124'), '~')",
    "SELECT @, CASE WHEN 1 < 2 THEN TIMESTAMP '#' ELSE NOW() END, '~'",
    "SELECT @, TIMESTAMP '#', '~' FETCH FIRST 1 ROWS ONLY",
    "SELECT @, TIMESTAMP '#', '~' UNION ALL (SELECT id, v, state FROM t WHERE id < -1)",
    "(SELECT @, TIMESTAMP '#', '~') UNION ALL SELECT -1, TIMESTAMP '2026-01-01', 'other'",
    f"SELECT @, MAX(__time), '~' FROM (SELECT *, w::timestamp AS seen {STAGED}) GROUP BY seen ORDER BY seen",
    f"SELECT @, MAX(LEAST(__time, TIMESTAMP '#')), '~' {STAGED}",
    "SELECT id, v, state FROM (SELECT @ AS id, TIMESTAMP '#' AS v, '~' AS state)",
    "SELECT id, v, state FROM (SELECT '~' AS state, w AS v, id FROM (SELECT @ AS id, '#'::timestamp AS w) a) b WHERE id >= 0 ORDER BY v LIMIT 5",
    f"SELECT * FROM {ROW}",
    f"SELECT DISTINCT * FROM {ROW}",
    f"SELECT id, v, MAX(state) FROM {ROW} GROUP BY id, v",
    f"SELECT g.* FROM {ROW} JOIN staged ON w = '#'",
    f"SELECT g.* FROM staged LEFT JOIN {ROW} ON id >= 0 WHERE w = '#'",
    f"SELECT * FROM {ROW} WHERE NOT EXISTS (SELECT 1 FROM staged WHERE w = state)",
    f"SELECT * FROM {ROW} EXCEPT SELECT id, v, state FROM t WHERE id < -1",
    f"SELECT * FROM {ROW} UNION SELECT id, v, state FROM t WHERE id < -1",
    f"WITH a AS (SELECT * FROM {ROW}) SELECT a.id, b.v, a.state FROM a JOIN a AS b USING (id)",
    f"SELECT id, v, state FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY v DESC) AS n FROM {ROW}) WHERE n = 1",
    f"SELECT @, COALESCE(TIME_PARSE(w), __time), '~' {STAGED}",
    f"SELECT @, COALESCE(w::timestamp, (SELECT MAX(__time) FROM staged)), '~' {STAGED}",
    f"SELECT @, CASE WHEN w IN (SELECT w FROM staged) THEN w::timestamp ELSE __time END, '~' {STAGED}",
    f"SELECT @, w::timestamp, '~' {STAGED} GROUP BY 2",
    "SELECT @, v, '~' FROM parsed WHERE w = '#'",
    f"SELECT @, v, '~' FROM (SELECT w::timestamp AS v {STAGED}), UNNEST(ARRAY[1]) AS ids (n)",
    f"SELECT id, MAX(v), MAX(state) FROM {ROW} GROUP BY id",
    f"SELECT id, MAX(v)::timestamp(3), MAX(state) FROM {ROW} GROUP BY id",
    f"SELECT @, MAX(CAST(w AS TIMESTAMP)), '~' {STAGED}",
    f"SELECT id, MAX(v) OVER (), state FROM {ROW}",
    f"SELECT id, v, state FROM {ROW} GROUP BY GROUPING SETS ((id, v, state))",
    "SELECT @, (SELECT TIMESTAMP '#'), '~'",
    f"SELECT @, w::timestamp, '~' {STAGED} GROUP BY w::timestamp, ROLLUP (seconds)",
    f"SELECT id, (SELECT MAX(__time) FROM staged WHERE w = state), state FROM {ROW} WHERE id < 0 UNION ALL SELECT @, (SELECT MAX(w::timestamp) {STAGED}), '~'",
    "SELECT @, u, '~' FROM GENERATE_SERIES(TIMESTAMP '#', TIMESTAMP '#', INTERVAL '1' DAY) AS a (u)",
]
# The digits of these do not reach the column.
DROPPED = [
    "VALUES (@, CAST('#' AS TIMESTAMP(3)), '~')",
    "VALUES (@, TIMESTAMP(3) '#', '~')",
    "VALUES (@, COALESCE('#'::timestamp(3), NOW()), '~')",
    "VALUES (@, DATE_TRUNC('second', TIMESTAMP '#'), '~')",
    f"SELECT @, MAX(w::timestamp(3)), '~' {STAGED}",
    f"SELECT @, __time, '~' {STAGED} AND __time > TIMESTAMP '2020-01-01 00:00:00.000001'",
    f"SELECT @, MAX(CASE WHEN w::timestamp < NOW() THEN TIMESTAMP '{SECOND}' END), '~' {STAGED}",
    f"SELECT @, MAX(COALESCE(TRY_CAST(REPLACE(w, '01-01', '02-30') AS TIMESTAMP), __time)), '~' {STAGED}",
]
# These pick one of all the staged changes, whose texts are their states. By the text they get the newest, and by its time they fail.
NUMBERED = "ROW_NUMBER() OVER (ORDER BY ^ DESC)"
PICKING = [
    "SELECT @, w, w FROM staged ORDER BY ^ DESC LIMIT 1",
    "SELECT @, w::timestamp, w FROM (SELECT * FROM staged ORDER BY ^ DESC LIMIT 1)",
    "SELECT DISTINCT ON (one) @ AS one, w, w AS state FROM staged ORDER BY one, ^ DESC",
    f"SELECT @, w::timestamp, w FROM staged QUALIFY {NUMBERED} = 1",
    f"SELECT @, w, w FROM (SELECT *, {NUMBERED} AS n FROM staged) WHERE n = 1",
    "SELECT @, MAX(w), LATEST_BY(w, ^) FROM staged",
    "SELECT @, __time, w FROM (SELECT DISTINCT __time, w, ^ AS v FROM staged) QUALIFY ROW_NUMBER() OVER (ORDER BY v DESC) = 1",
    "SELECT @, __time, w FROM (SELECT __time, w, ^ AS v FROM staged UNION SELECT __time, w, ^ FROM staged) QUALIFY ROW_NUMBER() OVER (ORDER BY v DESC) = 1",
    "SELECT @, __time, w FROM (SELECT *, ^ AS v FROM staged), UNNEST(ARRAY[1]) AS u (n) ORDER BY v DESC LIMIT 1",
    "SELECT @, MAX(__time), w FROM staged GROUP BY w ORDER BY MAX(^) DESC LIMIT 1",
    f"SELECT @, w, w FROM staged WHERE w IN (SELECT w FROM staged QUALIFY {NUMBERED} = 1)",
    f"SELECT @, w, w FROM staged a WHERE EXISTS (SELECT 1 FROM (SELECT w FROM staged QUALIFY {NUMBERED} = 1) b WHERE b.w = a.w)",
    "SELECT @, __time, w FROM staged WHERE ^ = (SELECT MAX(^) FROM staged)",
]
KEPT_BY_AS = [
    "TO_TIMESTAMP(w, 'YYYY-MM-DD HH24:MI:SS.US')",
    "TO_TIMESTAMP(w)",
    "TO_TIMESTAMP(seconds)",
    "TIME_PARSE(dotted, 'dd.MM.yyyy HH:mm:ss.SSSSSS')",
    "CAST(REPLACE(w, ' ', 'T') || 'Z' AS TIMESTAMP)",
    "CAST(w AS TIMESTAMP) AT TIME ZONE 'Europe/Berlin'",
    "at AT TIME ZONE 'Europe/Berlin'",
    "at + INTERVAL '1' HOUR",
    "TIMESTAMPADD(DAY, -1, at)",
    "NULLIF(at, TIMESTAMP '1970-01-01')",
]
DROPPED_BY_AS = ["COALESCE(CAST(w AS TIMESTAMP(3)), at::timestamp(3))", "CASE WHEN id > 0 THEN w::timestamp(3) END", "at::timestamp(3) + INTERVAL '1' HOUR"]
OLDER, NEWER, WHOLE = "123100", "123900", "124000"
COLUMNS = {"id": "long", "v": "timestamp", "state": "string"}


def event(fraction):
    time = f"{SECOND}.{fraction}"
    return {"id": 1, "w": time, "at": time, "seconds": float(f"1767261600.{fraction}"), "dotted": f"01.01.2026 10:00:00.{fraction}", "state": fraction}


def faults_of_inserts(c):
    create(c, "t", COLUMNS, key=["id"], version="v", replicas=1)
    create(c, "ticks", COLUMNS, key=["id", "v"], replicas=1)
    c.create("staged", {"w": "string", "seconds": "double"}, replicas=1)
    c.load("staged", [{"__time": SECOND, **event(it)} for it in (OLDER, NEWER, "123500", "122000")])
    c.rows("CREATE VIEW parsed AS SELECT w, CAST(w AS TIMESTAMP) AS v FROM staged")

    def insert(table, id, query, fraction):
        query = query.replace("@", str(id)).replace("#", f"{SECOND}.{fraction}").replace("^", fraction).replace("~", fraction)
        status, reply = c.sql(f"INSERT INTO {table} (id, v, state) {query}")
        return "taken" if status == 200 else "refused" if status == 400 and "millisecond" in reply["message"] else reply["message"]

    def states(id):
        return [state for state, in c.rows(f"SELECT state FROM t WHERE id = {id}")]

    for id, query in enumerate(KEPT + REFUSED + DROPPED):
        got = [insert("ticks", id, query, "122000"), insert("ticks", id, query, NEWER)]
        got += [*(insert("t", id, query, it) for it in ("122000", NEWER, OLDER)), *states(id)]
        kept = ["taken", "refused", "taken", "taken", "taken", NEWER]
        refused = ["taken", "refused", "taken", "refused", "refused", "122000"]
        if got != (["taken"] * 5 + [OLDER] if query in DROPPED else kept if query in KEPT else refused):
            yield f"{query}: {got}"
    for id, query in enumerate(PICKING, 1_000):
        by_time, by_text = (query.replace("^", it) for it in ("w::timestamp", "w"))
        got = [insert("t", id, by_time, ""), *states(id), insert("t", id, by_text, ""), *states(id)]
        if got != ["refused", "taken", f"{SECOND}.{NEWER}"]:
            yield f"{query}: {got}"


def faults_of_parameters(c):
    """A driver's time is kept as its literal is. Another column may drop its digits, and the query's zone counts."""
    create(c, "given", {**COLUMNS, "seen": "timestamp"}, key=["id"], version="v", replicas=1)
    with session() as it:
        it.execute("SET TIME ZONE 'Asia/Tokyo'")
        for id, (query, is_kept) in enumerate([
            ("VALUES (%(id)s, %(v)s, %(state)s, %(v)s)", True),
            ("SELECT %(id)s, %(v)s, %(state)s, %(v)s", True),
            ("SELECT * FROM (VALUES (%(id)s, %(v)s, %(state)s, %(v)s)) AS g (a, b, c, d)", False),
        ]):
            for micros in 122000, 123900, 123100:
                try:
                    it.execute(f"INSERT INTO given (id, v, state, seen) {query}", {"id": id, "v": datetime.datetime(2026, 1, 1, 19, 0, 0, micros), "state": str(micros)})
                except psycopg.Error as error:
                    promised(not is_kept and "finer than a millisecond" in str(error), f"{query} got {error}")
            state = NEWER if is_kept else "122000"
            if (got := c.rows(f"SELECT state, v, seen FROM given WHERE id = {id}")) != [[state, *[f"2026-01-01T10:00:00.{state[:3]}Z"] * 2]]:
                yield f"{query}: {got}"


def faults_of_formulas(c):
    read = {"w": "string", "at": "timestamp", "seconds": "double", "dotted": "string"}
    for number, formula in enumerate(KEPT_BY_AS + DROPPED_BY_AS):
        columns, got = {**read, **COLUMNS, "v": {"type": "timestamp", "as": formula}}, []
        for name, settings, fractions in (f"v{number}", {"key": ["id"], "version": "v"}, [NEWER, OLDER]), (f"k{number}", {"key": ["v"]}, [NEWER, WHOLE]):
            create(c, name, columns, replicas=1, source={"partitions": 1}, **settings)
            c.append(name, [event(it) for it in fractions])
            need(has_saved(c, name, 2), "the changes were not saved")
            got.append([state for state, in c.rows(f"SELECT state FROM {name} ORDER BY 1")])
        c.load(f"v{number}", [event("123000")])
        got += c.rows(f"SELECT state FROM v{number}")
        if got != ([[NEWER], [WHOLE], ["123000"]] if formula in KEPT_BY_AS else [[OLDER], [NEWER, WHOLE], ["123000"]]):
            yield f"{formula}: {got}"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        faults = [*faults_of_inserts(c), *faults_of_parameters(c), *faults_of_formulas(c)]
        promised(not faults, "\n".join(faults))


run(main)

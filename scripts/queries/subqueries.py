"""IN, EXISTS, ANY, ALL, INTERSECT and EXCEPT, on small tables full of nulls and duplicates."""

import time

from .harness import Query, Table

SETTINGS = "--threads 2"
COLUMNS = {"id": "long", "a": "long", "b": "long", "s": "string", "x": "double"}
OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
# Terms that can be compared with each other. `@` is the table. Some cannot be computed by a scan.
TERMS = [["@.a", "@.b", "@.a + 1", "ABS(@.b)", "@.x"], ["@.s", "UPPER(@.s)"]]
TIMED = [
    "s IN (SELECT s FROM T)",
    "s NOT IN (SELECT s FROM T WHERE s <> 'a')",
    "a = 0 OR s IN (SELECT UPPER(s) FROM T)",
    "EXISTS (SELECT 1 FROM T i WHERE i.s = o.s)",
    "NOT EXISTS (SELECT 1 FROM T i WHERE i.s = o.s AND i.id > o.id)",
    "a NOT IN (SELECT id FROM T i WHERE i.s = o.s)",
    "id = ANY (SELECT id + 1 FROM T)",
    "id >= ALL (SELECT id FROM T i WHERE i.s = o.s)",
    "id IN (SELECT id FROM T EXCEPT SELECT a FROM T)",
]


def make_table(cluster, oracle, draw, rows, null_share):
    def maybe(*values):
        return None if draw.random() < null_share else draw.choice(values)

    events = [
        dict(__time=1_700_000_000_000 + row, id=row, a=maybe(0, 1, 2, 3), b=maybe(-1, 1, 2, 7), s=maybe("a", "A", ""))
        | dict(x=maybe(0.0, 1.0, 2.5))
        for row in range(rows)
    ]
    table = Table(cluster, oracle, COLUMNS)
    table.load(events)
    return table.name


def subquery_test(draw, tables, outer, depth):
    inner, terms = f"i{depth}", draw.choice(TERMS)

    def term(table, among=terms):
        return draw.choice(among).replace("@", table)

    def correlation(operator):
        among = draw.choice(TERMS)
        return f"{term(inner, among)} {operator} {term(outer, among)}"

    conditions = [correlation("=") for _ in range(draw.choice([0, 0, 1, 1, 2]))]
    conditions += [correlation(draw.choice(OPERATORS)) for _ in range(draw.choice([0, 0, 0, 1, 2]))]
    conditions += draw.sample([f"{inner}.id < 0", f"{inner}.id < 4", f"{inner}.a IS NOT NULL", *["TRUE"] * 4], 1)
    if depth == 0 and draw.random() < 0.15:
        conditions.append(subquery_test(draw, tables, inner, 1))
    rows = f"(SELECT {draw.choice(['', '', 'DISTINCT'])} {term(inner)} FROM {draw.choice(tables)} {inner}"
    rows += f" WHERE {' AND '.join(conditions)})"
    value = term(outer) if draw.random() < 0.9 else "1" if terms is TERMS[0] else "'a'"
    quantified = [f"{value} {draw.choice(OPERATORS)} {quantifier} {rows}" for quantifier in ("ANY", "ALL")]
    return draw.choice([f"{value} IN {rows}", f"{value} NOT IN {rows}", f"EXISTS {rows}", f"NOT EXISTS {rows}", *quantified])


def query(draw, tables):
    table, test = draw.choice(tables), subquery_test(draw, tables, "o", 0)
    keys = ", ".join(draw.sample(["a", "b", "s", "x"], draw.randint(1, 3)))
    return draw.choice(
        [
            f"SELECT id FROM {table} o WHERE {test}",
            f"SELECT id FROM {table} o WHERE NOT ({test})",
            f"SELECT id FROM {table} o WHERE a = 1 OR {test}",
            f"SELECT s, COUNT(*) FROM {table} o WHERE {test} AND {subquery_test(draw, tables, 'o', 0)} GROUP BY s",
            f"SELECT id, {test} FROM {table} o",
            f"SELECT s, COUNT(*) FILTER (WHERE {test}), SUM(id) FROM {table} o GROUP BY s",
            f"SELECT {keys} FROM {table} {draw.choice(['INTERSECT', 'EXCEPT'])} SELECT {keys} FROM {draw.choice(tables)}",
        ]
    )


def levels(draw, table, outer, depth):
    """A correlated query with a column `v`, of up to `depth` aggregates, windows, joins and subqueries above a cast.

    The cast fails on the rows whose key is 9. No outer row has that key, and no row with another key links to it.
    """
    name = f"r{draw.randrange(1 << 30)}"
    rows = f"FROM {table} {name} WHERE {name}.key = {outer}"
    if depth == 0:
        return f"SELECT CAST(digits AS BIGINT) AS v {rows}{draw.choice(['', ' AND CAST(digits AS BIGINT) > 1'])}"
    lower, inner = levels(draw, table, outer, depth - 1), levels(draw, table, f"{name}.link", depth - 1)
    return draw.choice(
        [
            f"SELECT SUM(v) AS v FROM ({lower}) {name} GROUP BY v % 2{draw.choice(['', ' HAVING COUNT(*) > 1'])}",
            f"SELECT DISTINCT v FROM ({lower}) {name}",
            f"SELECT 60 / v AS v FROM (SELECT v - 1 AS v FROM ({lower}) {name} WHERE v <> 1) q",
            f"SELECT v + RANK() OVER (ORDER BY v) AS v FROM ({lower}) {name}",
            f"SELECT v FROM (SELECT v, ROW_NUMBER() OVER (ORDER BY v DESC) AS place FROM ({lower}) {name}) p WHERE place < 3",
            f"SELECT v + COALESCE(j.id, 50) AS v FROM ({lower}) {name} {draw.choice(['', 'LEFT'])} JOIN {table} j ON j.id = v + 9",
            f"SELECT a.v * b.v AS v FROM ({lower}) a JOIN ({levels(draw, table, outer, depth - 1)}) b ON a.v <= b.v",
            f"SELECT v FROM ({lower}) {name} WHERE v {draw.choice(['', 'NOT'])} IN (SELECT id * 2 FROM {table})",
            f"SELECT id AS v {rows} AND {draw.choice(['EXISTS', 'NOT EXISTS', 'id % 4 IN', 'id % 4 NOT IN', 'id > ALL'])} ({inner})",
            f"SELECT (SELECT MAX(v) FROM ({inner}) m) AS v {rows}",
        ]
    )


def guarded_query(draw, outer, table):
    rows = levels(draw, table, "o.a", draw.choice([0, 1, 1, 2, 2, 3]))
    forms = [
        f"SELECT id, (SELECT {draw.choice(['SUM(v)', 'COUNT(v)'])} FROM ({rows}) w) FROM {outer} o",
        f"SELECT id FROM {outer} o WHERE {draw.choice(['EXISTS', 'NOT EXISTS', 'b IN', 'b NOT IN', 'b < ANY'])} ({rows})",
        f"SELECT id, v FROM {outer} o {draw.choice(['', 'LEFT'])} JOIN LATERAL ({rows}) w ON TRUE",
    ]
    sql = draw.choice(forms)
    return Query(sql, sql.replace("CAST(", "TRY_CAST("), {"join_rewrites": draw.random() < 0.3})


def check_guarded_casts(checker, draw, outers, count):
    def event(number):
        key = draw.choice([0, 1, 1, 2, None, 9]) if number else 9
        link, digits = (9, "z") if key == 9 else (draw.choice([0, 1, 2, 3, None]), draw.choice(["1", "2", "3", None]))
        return dict(__time=1_700_000_000_000, id=number, key=key, link=link, digits=digits)

    table = checker.table({"id": "long", "key": "long", "link": "long", "digits": "string"})
    table.load(map(event, range(14)))
    checker.compare("guarded casts", (guarded_query(draw, draw.choice(outers), table.name) for _ in range(count)))


def check(checker, draw, count):
    shapes = [(40, 0.25), (30, 0), (6, 0.3), (3, 0.9)]
    tables = [make_table(checker.cluster, checker.oracle, draw, *shape) for shape in shapes]
    texts = (query(draw, tables) for _ in range(count))
    checker.compare("subqueries", (Query(sql, sql, {"join_rewrites": rewrites}) for sql in texts for rewrites in (True, False)))
    check_guarded_casts(checker, draw, tables, count // 20)


def measure(cluster, draw, rows):
    table = make_table(cluster, None, draw, rows, 0.2)
    for test in TIMED:
        start = time.monotonic()
        reply = cluster.ask(f"SELECT COUNT(*) FROM T o WHERE {test}".replace("FROM T", f"FROM {table}"))
        print(f"{time.monotonic() - start:6.2f} s  {test}: {reply.get('rows') or reply['message']}", flush=True)

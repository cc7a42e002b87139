"""Charts as dashboard tools write them, which are refreshed while their rows change: top series, "Others", wildcards, bounds from
subqueries, long generated conditions and late pages.
Each answer must be DuckDB's, from the cache and without it, also under row filters.
"""

import dataclasses
import datetime
import random
from typing import Any

from .harness import Checker, Query, Table, expand
from .joins import HOUR_MS, START, START_MS, make_user, under_row_filters

SETTINGS = "--servers 2 --ingesters 1 --threads 2 --summary-rows 300 --admin-token-file TOKEN_FILE"
FACTS = {"item": "long", "k": "long", "s": "string", "site": "string", "n": "long", "x": "double"}
DIMENSION = {"item": "long", "k": "long", "s": "string", "name": "string", "status": "string"}
SUMMARIES = [{"by": by, "aggregates": ["SUM(n)", "SUM(x)"]} for by in (["k", "s"], ["k", "s", "site"])]
# Hours times items are so many groups that even a changing dimension is looked up.
HOURS, ITEMS, FACT_ROWS = 96, 300, 50_000
# So many charts are refreshed after each of the changes, and then others take their place.
CHARTS = 12
REWRITES = {"Runs first": "a subquery that runs first", "rewrite: a condition gets": "a subquery's value in a scan"}
REWRITES |= {"rewrite: one group for each": "one group for keys without a partner", "rewrite: looked": "a look-up"}
HOUR = "DATE_TRUNC('hour', __time)"


def facts(draw: random.Random, count: int) -> list[dict[str, Any]]:
    def maybe(value: object) -> object:
        return None if draw.random() < 0.1 else value

    return [
        {"__time": START_MS + draw.randrange(HOURS * HOUR_MS), "item": maybe(draw.randrange(ITEMS + 9)), "k": maybe(draw.randrange(7))}
        | {"s": maybe(draw.choice("abc")), "site": maybe(draw.choice(["Others", "", *(f"site {it}" for it in range(9))]))}
        | {"n": maybe(draw.randrange(-5, 100)), "x": maybe(draw.randrange(-8, 40) / 4)}
        for _ in range(count)
    ]


def items(draw: random.Random) -> list[dict[str, Any]]:
    """Some have several rows, and some none."""
    return [
        {"__time": START_MS, "item": draw.randrange(ITEMS), "k": draw.randrange(5), "s": draw.choice("abc")}
        | {"name": draw.choice([None, *(f"name {it}" for it in range(40))]), "status": draw.choice(["on", "on", "off", None])}
        for _ in range(2 * ITEMS)
    ]


def generated_condition(draw: random.Random) -> str:
    """A chain of hundreds of terms, perhaps with a pair of brackets for each."""
    link, operator = draw.choice([("OR", "="), ("AND", "<>")])
    terms = [draw.choice(["item {} {}", "(item {} {})"]).format(operator, draw.randrange(400)) for _ in range(draw.randrange(70, 200))]
    odd = ["n BETWEEN 1 AND 90", "NOT k = 1", "(k = 2 OR s = 'a')", "(k > 0 AND s <> 'a')", "(k IS DISTINCT FROM 3)", "item + 1 = 7"]
    odd += ["(n NOT BETWEEN 1 AND (2 + 3))", "(k IN (1, 2))", "(CASE WHEN k = 1 OR k = 2 THEN n > 0 END)", "(s IS NULL)", "k = 1 OR k = 2"]
    for term in draw.sample(odd, draw.randrange(4)):
        terms.insert(draw.choice([0, 1, len(terms) - 1, len(terms), draw.randrange(len(terms))]), term)
    nested_left = "(" * (len(terms) - 1) + terms[0] + "".join(f" {link} {it})" for it in terms[1:])
    nested_right = "".join(f"({it} {link} " for it in terms[:-1]) + terms[-1] + ")" * (len(terms) - 1)
    return draw.choice([f"({f' {link} '.join(terms)})", nested_left, nested_right])


def grammar(draw: random.Random, table: str) -> dict[str, Any]:
    def window() -> str:
        start, end = (START + datetime.timedelta(minutes=draw.randrange(*hours) * 60 + draw.choice([0, 7])) for hours in [(9,), (88, 99)])
        return f"__time >= TIMESTAMP '{start}' AND __time < TIMESTAMP '{end}'"

    return {
        "window": window,
        "generated": lambda: generated_condition(draw),
        "where": ["<window>", "<window>", "<window> AND <condition>", "<window> AND (<condition> OR <condition>)", "NOT (<condition>)"],
        "condition": ["<wildcard>", "<bound>", "<bound>", "<generated>"],
        "wildcard": [
            *["site LIKE '%'", "site ILIKE '%%'", "site NOT LIKE '%'", "(site LIKE '%') IS NULL", "site ~ '.*'", "1 = 0", "1 <> 0"],
            *["('All' = 'All' OR site IN ('All'))", "('a' = 'All' OR s IN ('a'))", "'a' NOT IN ('b', NULL)", "'a' IN ('b', 'a')"],
        ],
        "bound": [
            f"__time > (SELECT MAX(__time) FROM {table}) - INTERVAL '5' HOUR",
            f"__time BETWEEN (SELECT MIN(__time) FROM {table} WHERE n = 99) AND (SELECT MAX(__time) FROM {table} WHERE n < 0)",
            f"x > (SELECT AVG(x) FROM {table} WHERE <window>) * 1.5",
            f"n <= (SELECT AVG(n) FROM {table})",
            f"k = (SELECT k FROM {table} GROUP BY k ORDER BY SUM(n) DESC, k LIMIT 1)",
            f"site <> (SELECT MAX(site) FROM {table} WHERE n = (SELECT MIN(n) FROM {table}))",
            f"n > (SELECT n FROM {table} WHERE n > 1000)",
            f"k IN (1, (SELECT MAX(k) FROM {table}), (SELECT MAX(k) FROM {table} WHERE k < 0))",
            f"(SELECT COUNT(*) FROM {table}) > 0",
        ],
        "total": ["SUM(n)", "COUNT(*)", "SUM(x)", "MAX(n)", "AVG(n)", "COUNT(DISTINCT k)", "MEDIAN(k)"],
        "rank": ["SUM(n)", "COUNT(*)", "SUM(x)"],
        "time": [HOUR, HOUR, "DATE_TRUNC('day', __time)", "k"],
    }


def chart(draw: random.Random, table: str, dimension: str) -> str:
    def part(rule: str) -> str:
        return str(expand(grammar(draw, table), draw, rule, 3)[0])

    rows, keys = table, ["site", "k", "s", "item"]
    if draw.random() < 0.5:
        join = f"{table} e {draw.choice(['LEFT JOIN', 'LEFT JOIN', 'JOIN'])} {dimension} d ON e.item = d.item"
        rows, keys = f"(SELECT e.*, d.name, d.status FROM {join}) AS dataset", ["name", "name", "status", "site"]
    key, second, where = draw.choice(keys), draw.choice(keys), part("where")
    ranked = f"SELECT {key} AS best, {part('rank')} AS ranked FROM {rows} WHERE {where} GROUP BY 1"
    top = draw.choice([f"{ranked} ORDER BY 2 DESC, 1 LIMIT {draw.choice([1, 3, 5])}"] * 3 + [
        f"SELECT * FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY ranked DESC, best) AS place FROM ({ranked}) r) p WHERE place <= 3",
    ])  # fmt: skip
    pairs = f"SELECT {key} AS best, {second} AS best2 FROM {rows} WHERE {where} GROUP BY 1, 2 ORDER BY {part('rank')} DESC, 1, 2 LIMIT 4"
    rest, listed = "-1" if key in ("k", "item") else "'Others'", f"{key} IN (SELECT best FROM ({top}) t)"
    with_others = [f"CASE WHEN (NOT best IS NULL) THEN {key} ELSE {rest} END", f"CASE WHEN best IS NULL THEN {rest} ELSE {key} END"]
    # These show more of the rows without a partner.
    telling = [f"COALESCE(best, {key})", f"CASE WHEN best IS NULL THEN {key} END", f"CASE WHEN best IS NOT NULL OR k = 1 THEN {key} END"]
    tests = [f"CASE WHEN {listed} THEN {key} ELSE {rest} END"] * 3 + [listed, f"CASE WHEN NOT {listed} THEN 1 ELSE 0 END"]
    of_names = ["CASE WHEN name IN ('name 1', 'name 2', 'name 3', 'name 4') THEN name ELSE 'Others' END", "name LIKE 'name 1%'"]
    of_names += ["CASE WHEN name = 'name 1' THEN 1 WHEN status IS NULL THEN 2 END", "COALESCE(status, 'on') = 'on'"]
    shown, join, condition = draw.choice(
        [
            (key, f"JOIN ({top}) t ON {key} = best", ""),
            (key, "", f" AND {listed}"),
            (draw.choice([*with_others, f"COALESCE(best, {rest})"]), f"LEFT JOIN ({top}) t ON {key} = best", ""),
            (draw.choice(with_others), f"LEFT JOIN ({pairs}) t ON {key} = best AND {second} = best2", ""),
            (draw.choice(telling), f"LEFT JOIN ({top}) t ON {key} = best", ""),
            (draw.choice(with_others), f"LEFT JOIN ({top}) t ON {key} = best", f" AND (best IS NOT NULL OR {key} IS NULL)"),
            (draw.choice(tests), "", ""),
            (key, "", ""),
            (draw.choice(of_names), "", "") if rows != table else (key, "", ""),
            ("status", "", " AND status IN ('on', 'off')") if rows != table else ("s", "", ""),
        ]
    )
    totals = ", ".join(part("total") for _ in range(draw.randint(1, 2)))
    return f"SELECT {part('time')}, {shown}, {totals} FROM {rows} {join} WHERE {where}{condition} GROUP BY 1, 2"


def check(checker: Checker, draw: random.Random, count: int) -> None:
    table: Table = checker.table(FACTS, summaries=SUMMARIES)
    dimension: Table = checker.table(DIMENSION)
    # A late page may start among very many rows of one instant.
    table.load(facts(draw, FACT_ROWS // 2) + [it | {"__time": START_MS + 50 * HOUR_MS + it["__time"] % 3} for it in facts(draw, FACT_ROWS // 2)])
    dimension.load(items(draw))
    token = make_user(checker, draw, [table, dimension])
    table.settle()
    checker.mechanisms |= REWRITES

    def delete() -> None:
        condition = f"site = 'site {draw.randrange(9)}' AND k = {draw.randrange(7)}"
        table.delete((condition, condition))

    def change_dimension() -> None:
        dimension.replace(START, START + datetime.timedelta(days=1), items(draw))

    def stream_late_events() -> None:
        """They are enough to change which series lead."""
        table.stream([it | {"site": "site 8", "n": 900} for it in facts(draw, 40)] + facts(draw, 300))

    def query(sql: str, is_filtered: bool, **options: object) -> Query:
        return Query(sql, under_row_filters(sql), {"token": token, **options}) if is_filtered else Query(sql, sql, options)

    def page() -> Query:
        order, offset = draw.choice(["ASC", "DESC"]), draw.choice([10_000, 12_345, 20_000, FACT_ROWS - 3, 2 * FACT_ROWS])
        where = draw.choice(["TRUE", "n > 3", f"__time >= TIMESTAMP '{START}' + INTERVAL '7' HOUR"])
        sql = f"SELECT __time, item, n + 1 FROM {table.name} WHERE {where} ORDER BY 1 {order}, 2, n LIMIT 7 OFFSET {offset}"
        return dataclasses.replace(query(sql, draw.random() < 0.3), is_ordered=True)

    changes = {"a new dimension": change_dimension, "late events": stream_late_events, "a deletion": delete}
    while checker.outcomes.total() < count:
        charts = [(chart(draw, table.name, dimension.name), draw.random() < 0.3) for _ in range(CHARTS)]
        checker.compare("first openings", [query(*it) for it in charts])
        for name, change in changes.items():
            change()
            checker.compare(f"after {name}", [query(*it) for it in charts])
        checker.compare("without the cache", [query(*it, cache=False) for it in charts])
        checker.compare("late pages", [page() for _ in range(6)])
        for sql, _ in charts:
            checker.note_mechanisms(sql, {})
    unused = [it for it in REWRITES.values() if not checker.used[it]]
    assert count < 300 or not unused, f"no query used {unused}"

"""Aggregates over joins and subqueries. Each answer must be DuckDB's, and that of the plan without join rewrites.

The plan goes by the tables' sizes, so those range from no row to more than a key filter may list. The facts have a summary, or
nothing else. Some queries are asked under row filters, and some while rows arrive or a dimension is replaced.
"""

import concurrent.futures
import datetime
import functools
import json
import random
import re
import time
from collections.abc import Callable
from typing import Any

import duckdb

from .harness import Checker, Query, Table, comparable, is_close, wait_until
from .joins_grammar import COLUMNS, Generator, StarGenerator

SETTINGS = "--servers 2 --ingesters 1 --threads 2 --summary-rows 300 --expiry-undo 2s --admin-token-file TOKEN_FILE"
SUMMARY = {"by": ["k", "s", "b"], "aggregates": ["SUM(n)", "SUM(x)", "MAX(n)", "SUM(n * n)", "MIN(id)"]}
START, DAYS = datetime.datetime(2024, 3, 1), 3
START_MS, HOUR_MS = int(START.replace(tzinfo=datetime.UTC).timestamp() * 1000), 3_600_000
FACT_ROWS = 3_000
# The rows of each dimension, and the share of its values that are null. Only the last two are joined as further ones.
DIMENSIONS = [(20, 0.2), (70, 0.1), (0, 0), (2, 0.6), (9, 0), (6, 0.2)]
# The same for dimensions with enough keys for a look-up.
STAR_DIMENSIONS = [(2_000, 0.3), (300, 0), (300, 0.1)]
# From 262,144 rows on a dimension is read only for the facts' keys, and over 65,536 keys make no filter.
LARGE_ROWS = 270_000
LARGE_SHARE = 0.02
ROW_FILTERS = ["s <> 'b'", "k < 4"]
# So many queries are asked over and over during one change.
PANELS = 8
QUERIES_PER_CHANGE = 150
# One query in so many is also run asynchronously, and exported.
LONG_QUERY_EVERY = 20
REWRITES = {"rewrite: aggregated below": "aggregation below a join", "rewrite: only rows whose": "a key filter"}
REWRITES |= {"rewrite: looked": "a look-up", "rewrite: counted distinct": "a distinct count below a join"}
# The plan without rewrites is refused in the same way.
REFUSALS = re.compile("a correlated subquery cannot have|a subquery cannot read this column|this subquery must be in")
PARAMETER = re.compile(r"\?(\d+|'\w*')")

# Sorted rows, or an error's code and message.
Answer = list[Any] | str


def text_of(number: object) -> str | None:
    """Many such strings differ only after their first eight bytes."""
    return None if number is None else f"{str(number)[-1]}-customer-{number}"


def events(draw: random.Random, ids: range, null_share: float) -> list[dict[str, Any]]:
    def maybe(*values: object) -> object:
        return None if draw.random() < null_share else draw.choice(values)

    def event(number: int) -> dict[str, Any]:
        key = maybe(0, 1, 1, 1, 2, 2, 3, 4, 5, draw.randrange(12))
        row = {
            "__time": START_MS + draw.randrange(DAYS * 4) * 6 * HOUR_MS + draw.choice([0, 0, 1, 60_000]),
            "id": number,
            "ref": maybe(draw.randrange(LARGE_ROWS + 1000), draw.randrange(100)),
            "k": key,
            "s": maybe("a", "a", "A", "b", "", "1", "日本"),
            "x": maybe(0.0, -0.0, 1.0, 2.0, 2.25, -2.25),
            "b": maybe(True, False),
            "d": maybe("2024-03-01", "2024-03-02", "2024-03-03", "1969-12-31"),
            "t": maybe("2024-03-01T00:00:00", "2024-03-02T00:00:00", "2024-03-02T06:00:00", "1969-12-31T12:00:00"),
            "j": maybe({"a": 1}, {"a": 1.0}, {"a": "1"}, {"a": [2]}, [1], []),
            "w": maybe(0, 1, 2, 3, 7),
            "n": maybe(0, 1, 2, 3, -3, 10),
            # Only rows whose key is 0 overflow or fail, so a join may well drop them all.
            "big": maybe(2**62, -(2**61)) if key == 0 else 1,
            "txt": "z" if key == 0 else maybe("1", "2", "3"),
            "tags": maybe([], [1], [1, 1, 2], [3, None]),
        }
        return row | {"id_text": text_of(number), "ref_text": text_of(row["ref"])}

    return [event(number) for number in ids]


def under_row_filters(sql: str) -> str:
    """The query for DuckDB, which has a view of the rows that the user may see of each table."""
    return re.sub(r"\bt\d+\b", r"filtered_\g<0>", sql)


def answer_in(reply: dict[str, Any]) -> Answer:
    return sorted(map(comparable, reply["rows"])) if "rows" in reply else f"{reply['code']}: {reply['message']}"


def is_same(first: Answer, second: Answer) -> bool:
    return isinstance(first, list) and bool(first == second or is_close(first, second))


class Case:
    """A query, and how it is asked. `token` is that of the user with row filters, if it is that user who asks."""

    def __init__(self, checker: Checker, draw: random.Random, query: Generator, token: str | None) -> None:
        self.checker, self.query, self.token = checker, query, token
        self.sql = query.text.replace("?", "")
        self.options: dict[str, Any] = {"cache": draw.random() < 0.8}
        if draw.random() < 0.3:
            self.sql = PARAMETER.sub("?", query.text)
            self.options["parameters"] = [json.loads(it.replace("'", '"')) for it in PARAMETER.findall(query.text)]

    def ask(self, **options: object) -> Answer:
        return answer_in(self.checker.cluster.ask(self.sql, token=self.token, **self.options, **options))

    def ask_asynchronously(self) -> Answer:
        request = functools.partial(self.checker.cluster.request, token=self.token)
        path = f"/v1/queries/{request('/v1/queries', json.dumps({'query': self.sql, **self.options}))['id']}"
        wait_until("the query ends", lambda: request(path)["state"] != "running")
        return answer_in(request(f"{path}/result"))

    def export(self) -> Answer:
        file = self.checker.cluster.folder / "export.ndjson"
        self.checker.cluster.run("export", self.query.text.replace("?", ""), file)
        return sorted(comparable(list(json.loads(line).values())) for line in file.read_text().splitlines())

    def ask_through_views(self) -> Answer:
        return answer_in(self.checker.cluster.ask(self.checker.over_views(self.sql), token=self.token, **self.options))

    def expected(self) -> Answer:
        # DuckDB compares JSON by its text.
        sql = re.sub(r"\b(\w+\.j)\b", r"replace(\1, '1.0', '1')", self.query.text.replace("?", ""))
        sql = under_row_filters(sql) if self.token else sql
        try:
            return sorted(map(comparable, self.checker.oracle.execute(sql).fetchall()))
        except duckdb.Error as error:
            return str(error)

    def judge(self) -> None:
        given, plain, expected = self.ask(), self.ask(join_rewrites=False), self.expected()
        others = [it for it in (plain, expected) if isinstance(it, list)]
        if isinstance(given, list):
            outcome = "right" if all(is_same(given, it) for it in others) else "wrong"
            if isinstance(expected, str) and outcome == "right":
                outcome = "DuckDB cannot answer"
        elif isinstance(plain, list):
            outcome = "failed"
        elif given.startswith("invalid_query") and self.query.may_fail:
            outcome = "fails in both plans"
        elif given.startswith("rows_gone") and self.query.is_summarised:
            outcome = "needs raw rows"
        else:
            outcome = "refused" if REFUSALS.search(given) else "failed"
        self.record(outcome, given=given, without_rewrites=plain, duckdb=expected)
        if outcome == "right" and self.checker.is_partitioned_turn():
            for rewrites in (True, False):
                parted = self.ask(partitioned=True, join_rewrites=rewrites)
                if isinstance(parted, list) or not self.query.may_fail and (rewrites or isinstance(plain, list)):
                    self.record("right on servers" if is_same(parted, given) else "wrong", rewrites=rewrites, partitioned=parted, given=given)
        if outcome == "right" and self.checker.outcomes[outcome] % LONG_QUERY_EVERY == 0:
            viewed = self.ask_through_views()
            self.record("right through views" if is_same(viewed, given) else "wrong", through_views=viewed, given=given)
            for long in [self.ask_asynchronously()] + ([] if self.token else [self.export()]):
                self.record("right as a long query" if is_same(long, given) else "wrong", long=long, given=given)

    def record(self, outcome: str, **answers: object) -> None:
        checker = self.checker
        checker.outcomes[outcome] += 1
        if outcome in ("wrong", "failed"):
            print(f"{outcome}{', under row filters' * bool(self.token)}: {self.sql}\n  {self.options}")
            print("".join(f"  {name}: {str(it)[:400]}\n" for name, it in answers.items()), end="", flush=True)
        elif outcome == "right":
            checker.note_mechanisms(self.sql, self.options | {"token": self.token})


def judge_during(change: Callable[[], None], cases: list[Case]) -> None:
    """Each answer must be that from before the change or from after it, and none may go back."""
    before = {case: case.expected() for case in cases if not case.query.may_fail}
    answers: dict[Case, list[Answer]] = {case: [] for case in before if is_same(case.ask(join_rewrites=False), before[case])}
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        changing, is_last = pool.submit(change), False
        while not is_last:
            is_last = changing.done()
            for case, given in answers.items():
                given.append(case.ask())
            time.sleep(0.01)
        changing.result()
    for case, given in answers.items():
        after = case.expected()
        first_new = next((place for place, it in enumerate(given) if not is_same(it, before[case])), -1)
        wrong = [it for it in given[first_new:] if not is_same(it, after)]
        case.record("wrong" if wrong else "right during a change", given=wrong, before=before[case], after=after)


def make_table(checker: Checker, draw: random.Random, rows: int, null_share: float, **settings: object) -> Table:
    """Half of its rows are from before its column `w` was widened."""
    table: Table = checker.table(COLUMNS, **settings)
    if rows:
        table.load(events(draw, range(rows // 2), null_share))
    table.widen("w", "double")
    if rows:
        table.load(events(draw, range(rows // 2, rows), null_share))
    return table


def make_user(checker: Checker, draw: random.Random, tables: list[Table]) -> str:
    """Returns the token of a user who has a row filter on every other table."""
    token: str = checker.cluster.run("user", "create", "tenant").split()[-1]
    for place, table in enumerate(tables, draw.randrange(2)):
        condition = draw.choice(ROW_FILTERS) if place % 2 else None
        checker.cluster.run("user", "grant", "tenant", table.name, "read", *(["--where", condition] if condition else []))
        checker.oracle.execute(f"CREATE VIEW filtered_{table.name} AS FROM {table.name} WHERE {condition or 'TRUE'}")
    return token


def check(checker: Checker, draw: random.Random, count: int) -> None:
    rolled_up = make_table(checker, draw, FACT_ROWS, 0.1, summaries=[SUMMARY], keep={"raw": "30d"})
    facts = make_table(checker, draw, FACT_ROWS, 0.1, summaries=[SUMMARY], sort_by=[draw.choice("ks")], indexes=["txt"])
    dimensions = [make_table(checker, draw, *shape) for shape in DIMENSIONS]
    large = [make_table(checker, draw, LARGE_ROWS, 0.1) for _ in range(2)]
    stars = [make_table(checker, draw, *shape) for shape in STAR_DIMENSIONS]
    token = make_user(checker, draw, [rolled_up, facts, *dimensions, *large, *stars])
    wait_until("days are rolled up", lambda: "rows" not in checker.cluster.ask(f"SELECT id FROM {rolled_up.name}"))
    facts.settle()
    checker.mechanisms |= REWRITES

    def case(table: Table, others: list[Table], kind: str) -> Case:
        query = (StarGenerator if kind == "star" else Generator)(draw, table.name, [it.name for it in others], kind)
        return Case(checker, draw, query, token if draw.random() < 0.25 else None)

    def judge_changes(dimension: Table, new_rows: int, first_id: int, kinds: list[str]) -> None:
        rows, more = events(draw, range(new_rows), 0.2), events(draw, range(first_id, first_id + 40), 0.1)
        for change in (
            functools.partial(dimension.replace, START, START + datetime.timedelta(days=DAYS), rows),
            functools.partial(dimension.stream, more[:2]),
            functools.partial(facts.stream, more),
        ):
            judge_during(change, [case(facts, [dimension], draw.choice(kinds)) for _ in range(PANELS)])

    # The facts are the larger side, although none of their raw rows are left.
    sql = f"SELECT d.s, SUM(f.n) FROM {dimensions[0].name} d JOIN {rolled_up.name} f ON f.k = d.k GROUP BY 1"
    checker.compare("rolled-up days", [Query(sql, sql), Query(sql, under_row_filters(sql), {"token": token})])
    # Only a worker process may plan so long a query. The first plan's scan fails, on rows that have no partner.
    keys = ", ".join(f"({it} + 1)" for it in range(5_000))
    sql = f"SELECT SUM(60 / f.k) FROM {facts.name} f JOIN (VALUES {keys}) d(k) ON f.k = d.k"
    checker.compare("a second attempt in a worker", [Query(sql, sql)])

    small = [(facts, dimensions, "any")] * 6 + [(dimensions[0], dimensions, "any")] * 2
    small += [(facts, dimensions, "summarised"), (rolled_up, dimensions, "summarised")]
    for number in range(1, count + 1):
        case(*((large[0], [*large, facts], "large") if draw.random() < LARGE_SHARE else draw.choice(small))).judge()
        if number % 2 == 0:
            case(facts, stars, "star").judge()
        if number % QUERIES_PER_CHANGE == 0:
            changed = draw.choice([dimensions[0], *dimensions[-2:]])
            judge_changes(changed, draw.randint(3, 18), FACT_ROWS + number, ["any", "summarised"])
            judge_changes(draw.choice(stars[1:]), draw.randint(200, 400), FACT_ROWS + number + 50, ["star"])
    unused = [it for it in REWRITES.values() if not checker.used[it]]
    assert count < 100 or not unused, f"no query used {unused}"

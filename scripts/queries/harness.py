"""What all families of queries share: a cluster, its tables, and the comparison with DuckDB."""

import collections
import contextlib
import dataclasses
import datetime
import decimal
import itertools
import json
import math
import os
import pathlib
import random
import re
import secrets
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

import duckdb

WAIT_TIMEOUT_S = 300
QUERY_TIMEOUT_MS = 120_000
DUCKDB_TYPES = {"long": "BIGINT", "string": "VARCHAR", "double": "DOUBLE", "boolean": "BOOLEAN"}
# One query in so many is run again with EXPLAIN ANALYZE, to learn what it read.
EXPLAIN_EVERY = 10
# The second oracle must answer this share of the queries, or it has checked too little.
LEAST_SECOND_ANSWERS = 0.25
TABLE_NAME = re.compile(r"\bt\d+\b")
CLOCK = re.compile(r"NOW\(\)|CURRENT_DATE")
# The start of a line of EXPLAIN ANALYZE, and what it shows that the query used.
MECHANISMS = {"summary": "a summary", "copy sorted": "a second copy", "sample": "a sample", "cache": "the cache"}
MECHANISMS |= {"copy clustered": "a clustered copy"}
MECHANISMS |= {"sieve": "a sieve", "partitioned": "partitioned groups", "corrected": "a corrected summary"}
# A part of a form in a grammar.
PART = re.compile(r"<([a-z][a-z ]*)>")


def wait_until(what, is_done):
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as free:
        return free.getsockname()[1]


@contextlib.contextmanager
def start_cluster(baton, settings, pg_port=0):
    """The cluster has users if the settings name TOKEN_FILE, which stands for a file with the admin's token."""
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        token = secrets.token_hex(32) if "TOKEN_FILE" in settings else None
        if token:
            (folder / "admin.token").write_text(token)
            settings = settings.replace("TOKEN_FILE", str(folder / "admin.token"))
        command = [baton, "up", "--dir", folder / "cluster", "--port", "0", "--pg-port", str(pg_port), *settings.split()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
            try:
                description = folder / "cluster/cluster.json"
                wait_until("the cluster starts", lambda: description.exists() or up.poll() is not None)
                yield Cluster(baton, folder, json.loads(description.read_text())["nodes"], token, pg_port)
            finally:
                up.terminate()


class Cluster:
    def __init__(self, baton, folder, nodes, token, pg_port):
        self.pg_url = f"postgresql://127.0.0.1:{pg_port}/druid"
        self.baton, self.folder, self.nodes, self.token = baton, folder, nodes, token
        self.url = next(node["url"] for node in nodes if node["role"] == "broker")
        self.table_numbers = itertools.count()

    def request(self, path, body=None, token=None):
        headers = {"Authorization": f"Bearer {token or self.token}"} if self.token else {}
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(self.url + path, body and body.encode(), headers)))
        except urllib.error.HTTPError as error:
            return json.load(error)

    def ask(self, sql, token=None, **options):
        return self.request("/v1/sql", json.dumps({"query": sql, "timeout_ms": QUERY_TIMEOUT_MS, **options}), token)

    def run(self, *words):
        env = os.environ | ({"BATON_TOKEN_FILE": str(self.folder / "admin.token")} if self.token else {})
        done = subprocess.run([self.baton, *words, "--url", self.url], capture_output=True, text=True, env=env)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def file(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def server_metric(self, name):
        """The sum of a counter over all servers."""
        pages = [urllib.request.urlopen(f"{node['url']}/metrics") for node in self.nodes if node["role"] == "server"]
        lines = (line.decode().split() for page in pages for line in page)
        return sum(float(words[-1]) for words in lines if words and words[0].startswith(name))


class Table:
    """A table in the cluster. If it is given DuckDB as its `oracle`, that gets the same rows under the same name."""

    def __init__(self, cluster, oracle, columns, **settings):
        self.cluster, self.oracle, self.name = cluster, oracle, f"t{next(cluster.table_numbers)}"
        columns = {"__time": "timestamp", **columns}
        self.spec = {"name": self.name, "columns": [{"name": name, "type": kind} for name, kind in columns.items()]}
        self.spec["columns"][0]["format"] = "epoch_ms"
        self.spec |= settings
        cluster.run("table", "create", cluster.file("table.json", json.dumps(self.spec)))
        scalars = {name: kind.removesuffix("[]") for name, kind in columns.items()}
        self.types = {name: columns[name].replace(it, DUCKDB_TYPES.get(it, it)) for name, it in scalars.items()}
        if oracle:
            oracle.execute(f"CREATE TABLE {self.name} ({', '.join(map(' '.join, self.types.items()))})")

    def write(self, events):
        """Gives the events, whose times are milliseconds, to the oracle, and returns them as a file."""
        file = self.cluster.file("rows.ndjson", "".join(json.dumps(event) + "\n" for event in events))
        if self.oracle:
            rows = f"read_json('{file}', columns = {self.types | {'__time': 'BIGINT'}})"
            self.oracle.execute(f"INSERT INTO {self.name} SELECT * REPLACE (epoch_ms(__time) AS __time) FROM {rows}")
        return file

    def load(self, events):
        self.cluster.run("load", self.name, self.write(events))

    def replace(self, start, end, events):
        self.oracle.execute(f"DELETE FROM {self.name} WHERE __time >= ? AND __time < ?", [start, end])
        self.cluster.run("load", self.name, self.write(events), "--replace", f"{start:%FT%TZ}/{end:%FT%TZ}", "--overwrite")

    def stream(self, events, partition=0):
        """Returns once every query counts the events."""
        path = f"/v1/tables/{self.name}"
        end = self.cluster.request(f"{path}/events?partition={partition}", self.write(events).read_text())["to"]
        wait_until("events are saved", lambda: self.cluster.request(f"{path}/offsets")[str(partition)]["saved"] >= end)

    def delete(self, condition):
        ours, theirs = condition
        self.cluster.run("table", "delete", self.name, "--where", ours, "--yes")
        self.oracle.execute(f"DELETE FROM {self.name} WHERE {theirs}")

    def widen(self, name, kind):
        next(it for it in self.spec["columns"] if it["name"] == name)["type"] = kind
        self.cluster.run("table", "update", "--yes", self.cluster.file("table.json", json.dumps(self.spec)))
        self.types[name] = DUCKDB_TYPES[kind]
        self.oracle.execute(f"ALTER TABLE {self.name} ALTER {name} TYPE {self.types[name]}")

    def make_cold(self, local):
        """Leaves the rows that are older than the duration `local` in deep storage alone."""

        def cold_before():
            return next(it for it in self.cluster.request("/v1/status")["tables"] if it["name"] == self.name)["cold_before"]

        border, spec = cold_before(), self.spec | {"keep": {"local": local}}
        self.cluster.run("table", "update", "--yes", self.cluster.file("table.json", json.dumps(spec)))
        wait_until("rows are cold", lambda: cold_before() != border)
        self.settle()

    def wait_for_handoff(self):
        path = f"/v1/tables/{self.name}/offsets"
        wait_until("the tails are empty", lambda: all(it["cut"] == it["saved"] for it in self.cluster.request(path).values()))

    def settle(self):
        wait_until("the cluster settles", lambda: self.cluster.request("/v1/status")["settled"])


def both(form, *parts, duckdb_form=None):
    """A piece of SQL, in Baton's words and in DuckDB's. The parts are such pieces too."""
    return tuple((text or form).format(*(part[side] for part in parts)) for side, text in enumerate([form, duckdb_form]))


def plain(text):
    return (str(text), str(text))


def expand(grammar: dict, draw: random.Random, rule: str, depth: int) -> tuple[str, str]:
    """Draws a piece of SQL. A rule is a function that gives a text, or a list of forms, of which the first two end soon.

    A form is SQL with `<rule>` for a part, or a pair of that and DuckDB's SQL with `{0}`, `{1}` and so on for the same parts.
    """
    forms = grammar[rule]
    if callable(forms):
        return plain(forms())
    form = draw.choice(forms if depth > 0 else forms[:2])
    ours, theirs = form if isinstance(form, tuple) else (form, None)
    parts = [expand(grammar, draw, name, depth - 1) for name in PART.findall(ours)]
    return both(PART.sub("{}", ours), *parts, duckdb_form=theirs)


@dataclasses.dataclass
class Query:
    ours: str
    # DuckDB's SQL, or a function that makes it from Baton's reply.
    theirs: object
    # More fields of the request to Baton.
    options: dict = dataclasses.field(default_factory=dict)
    # Whether ORDER BY settles the order of all rows.
    is_ordered: bool = False
    # The codes of the errors that Baton may give in place of an answer.
    refusals: tuple = ()

    def is_repeatable(self):
        """Without an order of all rows, a limit may choose others each time. A view's `*` leaves out the draws."""
        return not re.search("APPROX|__draw" if self.is_ordered else "APPROX|__draw|LIMIT|OFFSET|FETCH", self.ours)


def comparable(value):
    """The same for a value from either side, and ordered among the others of its column."""
    if isinstance(value, (list, tuple)):
        return (1, [comparable(element) for element in value])
    if isinstance(value, datetime.datetime):
        return (1, value.isoformat(timespec="milliseconds") + "Z")
    if isinstance(value, datetime.date):
        return (1, value.isoformat())
    if isinstance(value, decimal.Decimal):
        return (1, float(value))
    return (0, 0) if value is None else (1, value)


def is_close(ours, theirs):
    """Doubles may differ by the order in which they were added. All else must be equal."""
    if isinstance(ours, (list, tuple)) and isinstance(theirs, (list, tuple)):
        return len(ours) == len(theirs) and all(map(is_close, ours, theirs))
    if isinstance(ours, float) and isinstance(theirs, (int, float)):
        return math.isclose(ours, theirs, rel_tol=1e-11)
    return ours == theirs


class Checker:
    def __init__(self, cluster, partitioned_every: int, routes: dict, routed_every: int, second_oracle):
        """One query in `routed_every` is asked again by each of `routes` and through views, and is made a table of."""
        self.routes, self.routed_every, self.second_oracle = routes, routed_every, second_oracle
        self.confirmed = collections.Counter()
        self.partitioned_turns = itertools.cycle(range(partitioned_every))
        self.cluster, self.outcomes, self.used = cluster, collections.Counter(), collections.Counter()
        self.cold_reads_before = cluster.server_metric("baton_deep_range_requests_total")
        self.mechanisms = dict(MECHANISMS)
        self.reset_oracle()

    def reset_oracle(self):
        """Starts DuckDB without any tables."""
        self.oracle = duckdb.connect(config={"threads": 1, "default_null_order": "nulls_first_on_asc_last_on_desc"})
        self.oracle.execute("SET integer_division = true")

    def table(self, columns, **settings):
        return Table(self.cluster, self.oracle, columns, **settings)

    def compare(self, phase, queries):
        for query in queries:
            if self.outcomes.total() % EXPLAIN_EVERY == 0:
                self.note_mechanisms(query.ours, query.options)
            outcome, detail = self.judge(query)
            self.outcomes[outcome] += 1
            if outcome in ("wrong", "failed"):
                print(f"{outcome}, {phase}: {query.ours}\n  {query.options} {detail}"[:5000], flush=True)
        print(f"  {phase}: {self.outcomes.total()} queries so far", file=sys.stderr, flush=True)

    def is_partitioned_turn(self) -> bool:
        """Whether this query is also to be run on the servers, where small tables never get by themselves."""
        return next(self.partitioned_turns) == 0

    def judge(self, query):
        outcome, detail = self.judge_once(query)
        if outcome == "right" and self.is_partitioned_turn():
            outcome, detail = self.judge_once(dataclasses.replace(query, options=query.options | {"partitioned": True}))
            return outcome, detail and f"partitioned: {detail}"
        return outcome, detail

    def judge_once(self, query):
        reply = self.cluster.ask(query.ours, **query.options)
        if "rows" not in reply:
            return f"refused as {reply['code']}" if reply["code"] in query.refusals else "failed", reply["message"][:300]
        theirs = query.theirs(reply) if callable(query.theirs) else query.theirs
        arrange = list if query.is_ordered else sorted
        try:
            their_rows = self.oracle.execute(theirs).fetchall()
        except duckdb.InternalException:
            # It says nothing about Baton, and DuckDB must now be started again.
            raise
        except duckdb.Error as error:
            return "failed", f"DuckDB cannot answer: {error}\n  DuckDB was asked: {theirs}"
        given, expected = (arrange(map(comparable, it)) for it in (reply["rows"], their_rows))
        if given == expected or is_close(given, expected):
            if self.second_oracle and (difference := self.ask_second_oracle(theirs, arrange, given)):
                return "failed", difference
            if self.outcomes.total() % self.routed_every:
                return "right", None
            return self.fault_of_a_route(query, arrange, reply) or self.judge_by_name(query, reply)
        first = next(pair for pair in itertools.zip_longest(given, expected) if not is_close(*pair))
        return "wrong", f"{len(given)} rows against DuckDB's {len(expected)}, first {first}\n  DuckDB was asked: {theirs}"

    def ask_second_oracle(self, sql, arrange, given):
        """How its answer differs from the one on which Baton and DuckDB agree, if it does."""
        rows = self.second_oracle.answer(self.oracle, sql)
        if rows is None:
            return None
        self.confirmed["by PostgreSQL"] += 1
        pairs = itertools.zip_longest(given, arrange(map(comparable, rows)))
        first = next((pair for pair in pairs if not is_close(*pair)), None)
        return first and f"DuckDB agrees, but {len(given)} rows stand against PostgreSQL's {len(rows)}, first {first}"

    def fault_of_a_route(self, query, arrange, direct):
        """The outcome and its detail, if some route does not give the `direct` answer. The routes do not tell their time."""
        if not query.is_repeatable() or CLOCK.search(query.ours):
            return None
        for name, route in self.routes.items():
            reply = route(self.cluster, query, direct)
            if reply is None or reply.get("code", "") in query.refusals:
                continue
            if "rows" not in reply:
                return "failed", f"{name}: {reply['code']} {reply['message'][:300]}"
            pairs = itertools.zip_longest(*(arrange(map(comparable, it["rows"])) for it in (reply, direct)))
            if first := next((pair for pair in pairs if not is_close(*pair)), None):
                return "wrong", f"{name}, {len(reply['rows'])} rows against {len(direct['rows'])}, first {first}"
            self.confirmed[name] += 1
        return None

    def over_views(self, sql):
        """The same query, with a view in the place of each table."""
        for table in set(TABLE_NAME.findall(sql)):
            self.cluster.ask(f"CREATE OR REPLACE VIEW view_of_{table} AS SELECT * FROM {table}")
        return TABLE_NAME.sub(r"view_of_\g<0>", sql)

    def judge_by_name(self, query, direct):
        """Asks a query again as a view, over views of its tables, and as a table, and compares with its `direct` answer.

        Each has a time of its own. So if the query reads the clock, each is compared with DuckDB's answer for that time.
        """
        names = ", ".join(f"c{it}" for it in range(len(direct["columns"])))
        if not query.is_repeatable():
            return "right", None
        ways, reads_clock = [[self.over_views(query.ours)]], CLOCK.search(query.ours) and callable(query.theirs)
        if not query.options.keys() & {"parameters", "token", "estimate"}:
            ways.append([f"CREATE OR REPLACE VIEW as_view ({names}) AS {query.ours}", "SELECT * FROM as_view"])
            table = f"({names}, made_at) AS SELECT *, NOW() FROM as_view" if reads_clock else f"({names}) AS {query.ours}"
            ways.append(["DROP TABLE IF EXISTS as_table", f"CREATE TABLE as_table {table}", f"SELECT {names} FROM as_table"])
        for *changes, last in ways:
            replies = [self.cluster.ask(it, **query.options | {"token": None, "parameters": []}) for it in changes]
            replies.append(self.cluster.ask(last, **query.options))
            if failure := next((it for it in replies if "rows" not in it), None):
                if failure["code"] not in query.refusals:
                    return "failed", f"after {changes}: {failure['message'][:300]}"
                continue
            reply, expected = replies[-1], direct["rows"]
            if reads_clock:
                if last.endswith("as_table") and reply["rows"]:
                    [[reply["as_of"]["now"]]] = self.cluster.ask("SELECT DISTINCT made_at FROM as_table")["rows"]
                expected = self.oracle.execute(query.theirs(reply)).fetchall()
            if not is_close(*(sorted(map(comparable, it)) for it in (reply["rows"], expected))):
                return "wrong", f"after {changes}, the answer is {reply['rows'][:5]} instead of {expected[:5]}"
            self.confirmed["as a table" if last.endswith("as_table") else "through views"] += 1
        return "right", None

    def note_mechanisms(self, sql, options):
        reply = self.cluster.ask(f"EXPLAIN ANALYZE {sql}", **options)
        lines = [line.strip() for row in reply.get("rows", []) for line in row[0].splitlines()]
        self.used["explained"] += 1
        self.used.update(name for start, name in self.mechanisms.items() if any(it.startswith(start) for it in lines))

    def coverage(self):
        used = ", ".join(f"{self.used[name]} {name}" for name in self.mechanisms.values())
        cold_reads = self.cluster.server_metric("baton_deep_range_requests_total") - self.cold_reads_before
        others = f"{cold_reads:.0f} reads of cold rows, {self.cluster.server_metric('baton_server_fragment_tasks_total'):.0f} tasks on servers"
        return f"of {self.used['explained']} that were explained, these used: {used}; {others}\n  answers that were the same: {dict(self.confirmed)}"

    def has_failed(self):
        if self.second_oracle and self.confirmed["by PostgreSQL"] < LEAST_SECOND_ANSWERS * self.outcomes.total():
            print("PostgreSQL answered too few of the queries")
            return True
        return self.outcomes["wrong"] + self.outcomes["failed"] > 0

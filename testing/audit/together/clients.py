"""The clients that ask. They only record what they send and get, but for what is wrong at first sight."""

import collections
import contextlib
import datetime
import itertools
import time

import psycopg

from .. import postgres, web
from ..cluster import PG
from ..data import DAY, MINUTE, SECOND
from ..episodes.side_table import answer_in_a_storm, require
from ..portal import tokens
from ..table import now_ms
from .model import canonical
from .questions import ANALYSES, COMPARISONS, PANELS, QUESTIONS
from .tables import TENANTS, skewed

ADMINS_TENANTS = 6
# They are few, so that each of their panels is refreshed every few seconds.
COMPARERS = [*({"tenant": tenant} for tenant in (0, 1, 30, TENANTS - 1)), *({"own": own} for own in (0, 1, 2, None))]


class Clients:
    def __init__(self, events, names):
        """`names` has what the questions' texts need."""
        self.events, self.names, self.cluster, self.record = events, names, events.cluster, events.nemesis.record
        self.counts, self.copies, self.sighted, self.newest = collections.Counter(), itertools.count(), set(), {}
        self.began = now_ms()
        key, user = tokens.Key(self.cluster.dir / f"{events.name}.pem", "EdDSA"), events.name
        events.change_cluster("/v1/users", {"name": user})
        events.change_cluster(f"/v1/users/{user}/trust", {"issuer": tokens.ISSUER, "audience": user, "jwks": {"keys": [key.public()]}})
        for table in "events", "campaigns", "names":
            row_filter = {} if table == "names" else {"where": "tenant = CLAIM('tenant')"}
            events.change_cluster(f"/v1/users/{user}/grants", {"table": names[table], "rights": ["read"]} | row_filter)
        self.tokens = {tenant: key.token(aud=user, sub=str(tenant), tenant=tenant) for tenant in range(TENANTS)} | {None: web.admin_token}

    def note(self, what, start=None, **fields):
        self.record.add("together", start, together=self.events.name, what=what, **fields)

    def text(self, question, own=None, number=None):
        return QUESTIONS[question].format(own="TRUE" if own is None else f"e.tenant = {own}", number=number, **self.names)

    def place(self, reply):
        """The version and the offsets that a reply names."""
        partitions, as_of = range(self.cluster.options.partitions), reply["as_of"]
        saved = {table: [as_of["offsets"][self.names[table]].get(str(part), 0) for part in partitions]
                 for table in ("events", "campaigns") if self.names[table] in as_of["offsets"]}
        self.newest |= saved | {"version": as_of["version"]}
        return {"at": as_of["version"], "now": as_of["now"], "saved": saved}

    def sight(self, _rng, host, table):
        """Learns the offsets of as many versions as it can, since tenants are not told them."""
        sql, end = f"SELECT COUNT(*) FROM {self.names[table]} WHERE campaign = -1", time.monotonic() + 3
        while time.monotonic() < end:
            start, (status, reply) = self.record.now(), web.call(host, "/v1/sql", {"query": sql, "allow_partial": True}, timeout=.5)
            if status == 200 and (table, reply["as_of"]["version"]) not in self.sighted:
                self.sighted.add((table, reply["as_of"]["version"]))
                self.note("sighting", start, **self.place(reply))
            time.sleep(.04)

    def send(self, host, via, tenant, sql, options):
        token, timeout = self.tokens[tenant], options.get("timeout_ms", 4000) / 1000 + 1
        login = {"user": "admin" if tenant is None else self.events.name}
        if via == "pg":
            return postgres.query(host, sql, len(sql) % 2, token=token, timeout=timeout, **login)
        if via == "cursor":
            return fetch(sql, host=host, password=token, **login)
        body = {"query": sql, "resultFormat": "array"} if via == "/druid/v2/sql" else {"query": sql} | options
        return web.call(host, via, body, timeout=timeout, headers={"Authorization": f"Bearer {token}"})

    def ask(self, host, question, tenant=None, own=None, number=None, via="/v1/sql", **options):
        """Returns whether an answer came."""
        sql, start = self.text(question, own, number), self.record.now()
        outcome = self.send(host, via, tenant, sql, options)
        reply = answer_in_a_storm(outcome)
        if reply is None:
            self.counts.update(f"together: queries that a fault failed{how}" for how in ["", f", with {outcome[1].get('code', outcome[0])}"])
        elif isinstance(reply, dict) and not reply.get("complete"):
            self.events.broken("honest-errors", f"{question} of tenant {tenant} by {via} at {host} with {options} got {reply}")
        else:
            rows, place = (reply, {}) if isinstance(reply, list) else (reply["rows"], self.place(reply))
            require(tenant is None or not place.get("saved"), "row-filter", f"a tenant was told the offsets {place}")
            self.note("answer", start, asked=question, tenant=tenant, own=own, number=number, host=host, via=via, options=options, got=canonical(rows), **place)
        return reply is not None

    def refresh(self, rng, is_admin):
        """Most dashboards are on one broker, so that they find their windows there."""
        host = self.cluster.brokers[0] if rng.random() < .8 else rng.choice(self.cluster.brokers)
        who = {"own": rng.randrange(ADMINS_TENANTS)} if is_admin else {"tenant": rng.choice([skewed(rng, TENANTS), rng.randrange(TENANTS)])}
        for panel in rng.sample(list(PANELS), 6):
            via = "/v1/sql" if "NOW()" in PANELS[panel] else rng.choice(["/v1/sql"] * 20 + ["/druid/v2/sql", "pg"])
            options = rng.choice([{}] * 30 + [{"cache": False}]) if via == "/v1/sql" else {}
            if not self.ask(host, panel, via=via, **who, **options):
                host = rng.choice(self.cluster.brokers)

    def edges(self, rng):
        """They slide through the stream and its late events, or through the loaded hours, by the broker's clock or by the viewer's."""
        now, hour = now_ms(), 60 * MINUTE
        if rng.random() < .4:
            end, count, unit = rng.choice([("NOW()", 40, "SECOND"), ("NOW()", 12, "HOUR"), ("DATE_TRUNC('minute', NOW())", 1, "MINUTE")])
            return [end, *(f"{end} - INTERVAL '{count * nth}' {unit}" for nth in (1, 2, 3))]
        loaded = self.names["raw"] + 9 * hour - 3 * MINUTE + (now - self.began) * 3
        end, grain, period = rng.choice([(now, 5 * SECOND, MINUTE), (loaded, 1, hour), (loaded, SECOND, 2 * hour), (loaded + DAY, 30 * SECOND, DAY // 2)])
        return [literal(end // grain * grain - period * nth) for nth in range(4)]

    def compare(self, rng):
        host = self.cluster.brokers[0] if rng.random() < .8 else rng.choice(self.cluster.brokers)
        who, edges = rng.choice(COMPARERS), self.edges(rng)
        for panel in COMPARISONS:
            if rng.random() < .05:
                self.explain(host, panel, edges, **who)
            via = "/v1/sql" if "NOW()" in edges[0] else rng.choice(["/v1/sql"] * 20 + ["/druid/v2/sql", "pg"])
            if not self.ask(host, panel, number=edges, via=via, **who):
                host = rng.choice(self.cluster.brokers)

    def explain(self, host, panel, edges, tenant=None, own=None):
        """Counts what the comparisons are answered from."""
        status, plan = self.send(host, "/v1/sql", tenant, f"EXPLAIN ANALYZE {self.text(panel, own, edges)}", {})
        if status == 200:
            lines = [f" with {line}" for line in ("periods", "read ahead", "live", "borrowed") if f"{line}:" in str(plan["rows"])]
            self.counts.update(f"together: comparisons explained to {'admins' if tenant is None else 'tenants'}{it}" for it in ["", *lines])

    def analyse(self, rng):
        tenant = rng.choice([None, skewed(rng, TENANTS), skewed(rng, TENANTS)])
        self.ask(rng.choice(self.cluster.brokers), rng.choice(list(ANALYSES)), tenant, timeout_ms=40_000, **rng.choice([{}, {"partitioned": True}]))

    def saved_batch(self, topic):
        """The last batch of events that is known to be saved whole."""
        saved = self.newest["events"]
        return sum(all(map(int.__le__, ends, saved)) for ends in topic.batch_ends) - 1

    def stream(self, rng, topic):
        self.ask(rng.choice(self.cluster.brokers), "stream", rng.choice([None, 0]), number=self.saved_batch(topic), via="cursor")

    def state(self, sql):
        """The version of a statement, which is repeated under one key until it succeeds."""
        return self.events.change_cluster("/v1/sql", {"query": sql})["rows"][0][2]

    def copy(self, rng):
        """What a new table holds is an answer to its query, from the time of the statement."""
        name, question, start = f"{self.events.name}_copy{next(self.copies)}", rng.choice(["all labels", "view", "orphans", "window"]), self.record.now()
        self.state(f"CREATE TABLE {name} (a, b, c) AS {self.text(question)}")
        rows = self.events.rows(f"SELECT a, b, c FROM {name}")
        self.note("answer", start, asked=question, tenant=None, own=None, number=None, host="any", via="a new table", options={}, got=canonical(rows))
        self.state(f"DROP TABLE {name}")


def literal(millis):
    return f"TIMESTAMP '{(datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=millis)).isoformat(' ', 'milliseconds')}'"


def fetch(sql, **login):
    """Like `postgres.query`, by a cursor."""
    try:
        with contextlib.closing(psycopg.connect(port=PG, connect_timeout=5, **login)) as connection, connection.cursor("rows") as cursor:
            cursor.itersize = 5000
            return 200, list(cursor.execute(sql))
    except psycopg.Error as error:
        return -1 if error.sqlstate else 0, {"code": f"pg_{error.sqlstate}", "message": str(error)}

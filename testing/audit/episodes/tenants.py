"""Tenants share a table during a storm. Each has a user who appends, and one who reads with a row filter for its own rows.

They all run the same program, so their producers' names, sequences and keys are the same. One more user keeps losing its rights.
"""

import collections
import contextlib
import json
import random

from .. import postgres, web
from ..table import now_ms
from .side_table import SideTable, answer_in_a_storm, definite, in_a_storm, require

EVIDENCE = ["right answers under a row filter", "requests that were refused after a loss of rights"]
STORM_SECONDS, TENANTS, BATCH_ROWS = 10, ["acme", "zeta"], 5
PROTOCOLS = ["/v1/sql", "/druid/v2/sql", "pg"]
COLUMNS = [dict(name="__time", type="timestamp"), dict(name="tenant", type="string"), dict(name="batch", type="long")]
# Each gives the number of rows by tenant and batch.
QUERIES = ["SELECT tenant, batch, COUNT(*) FROM {t} GROUP BY 1, 2",
           "SELECT tenant, batch, COUNT(*) FROM {t} WHERE tenant <> 'nobody' OR batch >= 0 GROUP BY 1, 2",
           "SELECT y.tenant, y.batch, COUNT(*) FROM (SELECT DISTINCT batch FROM {t}) x JOIN {t} y ON x.batch = y.batch GROUP BY 1, 2",
           "SELECT (SELECT MAX(tenant) FROM {t}), batch, COUNT(*) FROM {t} GROUP BY batch"]


class User:
    def __init__(self, table, name):
        self.table, self.name = table, f"{name}-{table.name}"
        self.token = table.change_cluster("/v1/users", dict(name=self.name))["token"]
        self.headers = {"Authorization": f"Bearer {self.token}"}

    def grant(self, rights, **where):
        self.table.change_cluster(f"/v1/users/{self.name}/grants", dict(table=self.table.name, rights=rights, **where))

    def drop(self):
        self.table.change_cluster(f"/v1/users/{self.name}", method="DELETE")

    def send(self, rng, via, sql):
        host = rng.choice(self.table.cluster.brokers)
        if via == "pg":
            return postgres.query(host, sql, rng.random() < .5, user=self.name, token=self.token)
        body = dict(query=sql, resultFormat="array") if via == "/druid/v2/sql" else dict(query=sql, cache=rng.random() < .7)
        return web.call(host, via, body, headers=self.headers)


class Tenant:
    def __init__(self, table, name, counts):
        self.table, self.name, self.counts = table, name, counts
        self.writer, self.reader = User(table, f"{name}-writer"), User(table, f"{name}-reader")
        self.writer.grant(["write"])
        self.reader.grant(["read"], where=f"tenant = '{name}'")
        self.ends = []  # The offset after each batch that was acknowledged.

    def append(self, _rng):
        batch = len(self.ends)
        lines = "\n".join([json.dumps({"__time": now_ms(), "tenant": self.name, "batch": batch})] * BATCH_ROWS).encode()
        named, key = ("", {"Idempotency-Key": f"batch-{batch}"}) if batch % 2 else (f"&producer=collector&sequence={batch}", {})
        status, reply = definite(self.table.cluster, f"{self.table.path}/events?partition=0{named}", lines, headers=self.writer.headers | key, timeout=4)
        require(status == 200, "append-once", f"{self.name}'s batch {batch} got {reply}")
        self.ends.append(reply["to"])

    def ask(self, rng):
        sql, via, ends = rng.choice(QUERIES).format(t=self.table.name), rng.choice(PROTOCOLS), list(self.ends)
        # The reader is told no offsets, so the admin asks for them first.
        saved = definite(self.table.cluster, f"{self.table.path}/offsets")[1]["0"]["saved"]
        if (reply := answer_in_a_storm(self.reader.send(rng, via, sql))) is not None:
            self.judge(sql, reply, ends, saved)

    def judge(self, sql, reply, ends, saved):
        require(isinstance(reply, list) or "rows" in reply, "honest-errors", f"{sql} got {reply}")
        rows = sorted([tenant, int(batch), int(count)] for tenant, batch, count in (reply if isinstance(reply, list) else reply["rows"]))
        require(all(row[0] == self.name for row in rows), "row-filter", f"{self.name} got {rows} for {sql}")
        whole = [[self.name, batch, BATCH_ROWS] for batch in range(max(sum(end <= saved for end in ends), len(rows) - 1))]
        require(rows[:len(whole)] == whole, "append-once", f"{self.name}'s batches end at {ends}, and at offset {saved} it has {rows}")
        if isinstance(reply, dict):
            require(not any((reply["stats"] or {}).values()), "row-filter", f"{self.name} got the statistics {reply['stats']}")
            require(not reply["as_of"]["offsets"], "row-filter", f"{self.name} got the offsets {reply['as_of']['offsets']}")
        self.counts["right answers under a row filter"] += 1


def lose_rights(rng, user, counts):
    """Once the revocation is confirmed, no broker gives the user a row, not even from a cursor that it has open."""
    sql = f"SELECT batch FROM {user.table.name}"
    user.grant(["read"])
    with contextlib.suppress(OSError, postgres.Refused):
        with contextlib.closing(postgres.Session(rng.choice(user.table.cluster.brokers), user.name, user.token)) as session:
            session.simple(f"DECLARE kept CURSOR WITH HOLD FOR {sql}")
            user.grant([])
            require(not session.simple("FETCH 1 FROM kept"), "rights", f"{user.name} fetched a row after it had lost its rights")
    user.grant([])
    for via in PROTOCOLS:
        status, reply = user.send(rng, via, sql)
        require(status != 200, "rights", f"{user.name} has lost its rights, and got an answer by {via}")
        counts["requests that were refused after a loss of rights"] += answer_in_a_storm((status, reply)) is not None


def tenants(nemesis):
    rng, counts = random.Random(nemesis.rng.random()), collections.Counter()
    with SideTable(nemesis, "shared", chunk="10s", columns=COLUMNS, summaries=[dict(by=["batch"], aggregates=["COUNT(*)"])]) as table:
        table.create()
        sharers, guest = [Tenant(table, name, counts) for name in TENANTS], User(table, "guest")
        steps = [(step,) for tenant in sharers for step in (tenant.append, tenant.ask)] + [(lose_rights, guest, counts)]
        for tenant in sharers:
            tenant.append(rng)
        with in_a_storm(table, STORM_SECONDS, steps) as storm:
            storm.join()
        nemesis.recover()
        table.await_saved(max(tenant.ends[-1] for tenant in sharers))
        for tenant in sharers:
            for sql in (query.format(t=table.name) for query in QUERIES):
                tenant.judge(sql, definite(table.cluster, "/v1/sql", dict(query=sql), headers=tenant.reader.headers)[1], tenant.ends, tenant.ends[-1])
            tenant.writer.drop()
            tenant.reader.drop()
        lose_rights(rng, guest, counts)
        guest.drop()
        nemesis.record.add("count", counts=counts)


KINDS = [(tenants,)]

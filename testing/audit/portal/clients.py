"""The portal's tables, and its clients. They only record what they send and get, but for what is wrong at first sight."""

import collections
import itertools
import json
import time
import uuid

from .. import postgres, web
from ..episodes.side_table import answer_in_a_storm, definite, require
from ..table import now_ms
from ..waiting import wait
from . import tokens
from .rules import WITHIN_SECONDS, label

TENANTS, ITEMS = {7: 40, 8: 12, 70: 3}, 8  # Each tenant with the size of its batches. All use the same ids and items.
HISTORY, HISTORY_TIME = "2020-01-01/2020-01-02", 1_577_840_000_000
TOTALS = ["COUNT(*)", "SUM(v)"]


def columns(**types):
    return [{"name": name, "type": kind} for name, kind in {"__time": "timestamp", "tenant": "long", "item": "long", **types}.items()]


EVENTS = {"columns": columns(id="string", batch="long", v="long"), "chunk": "10s", "tenant": "tenant", "source": {"partitions": 2},
              "dedupe": {"by": ["id"], "within": f"{WITHIN_SECONDS}s"}, "summaries": [{"by": ["tenant", "item", "batch"], "aggregates": TOTALS}]}
LABELS = {"columns": columns(label="string"), "tenant": "tenant"}
# `{keys}` is the label, and in a listing the batch too. None names the tenant, so each relies on both row filters.
QUERIES = [
    "SELECT {keys}, COUNT(*), SUM(v) FROM {events} e JOIN {labels} l ON e.item = l.item WHERE {window} GROUP BY {keys}",
    "SELECT {keys}, COUNT(*), SUM(v) FROM {events} e LEFT JOIN {labels} l ON e.item = l.item AND e.tenant = l.tenant GROUP BY {keys}",
    ("SELECT {keys}, SUM(n), SUM(v) FROM (SELECT item, batch, COUNT(*) AS n, SUM(v) AS v FROM {events} e WHERE {window} "
    "AND item IN (SELECT item FROM {labels}) GROUP BY 1, 2) e JOIN {labels} l USING (item) GROUP BY {keys}"),
    ("SELECT {keys}, COUNT(*), SUM(v) FROM {events} e JOIN {labels} l ON e.item = l.item WHERE {window} "
    "AND (id IS NULL OR CAST(id AS BIGINT) >= 0) GROUP BY {keys}"),
]


def lines(tenant, batch, records, time_of):
    return [json.dumps({"__time": time_of(), "tenant": tenant, "batch": batch, "id": it["id"], "item": it["item"],
                        "v": "bad" if it["is_bad"] else 1 << place}).encode() for place, it in enumerate(records)]


class Portal:
    def __init__(self, events, labels):
        self.events, self.labels, self.cluster, self.record = events, labels, events.cluster, events.nemesis.record
        self.batches, self.ids = dict.fromkeys(TENANTS, 0), dict.fromkeys(TENANTS, 0)
        self.revisions, self.histories, self.counts = itertools.count(), itertools.count(-1, -1), collections.Counter()
        *keys, stranger = [tokens.Key(self.cluster.dir / f"{events.name}-{n}.pem", it) for n, it in enumerate(["EdDSA", "RS256", "EdDSA"])]
        user = audience = events.name
        events.change_cluster("/v1/users", {"name": user})
        events.change_cluster(f"/v1/users/{user}/trust", {"issuer": tokens.ISSUER, "audience": audience, "jwks": {"keys": [it.public() for it in keys]}})
        for table in events, labels:
            events.change_cluster(f"/v1/users/{user}/grants", {"table": table.name, "rights": ["read"], "where": "tenant = CLAIM('tenant')"})
        self.tokens = {tenant: [key.token(aud=audience, tenant=claim) for key in keys for claim in (tenant, str(tenant))] for tenant in TENANTS}
        flaws = [(401, {"exp": int(time.time()) - 3600}), (401, {"exp": None}), (401, {"sub": None}), (401, {"aud": "other"}),
                 (401, {"iss": "https://other.example"}), (403, {"tenant": None}), (403, {"tenant": 7.5}), (403, {"tenant": "7 OR TRUE"})]
        self.bad_tokens = [(status, keys[0].token(**{"aud": audience, "tenant": 7} | flaw)) for status, flaw in flaws]
        self.bad_tokens.append((401, stranger.token(aud=audience, tenant=7)))

    def note(self, what, start, **fields):
        self.record.add("portal", start, portal=self.events.name, what=what, **fields)

    def append(self, rng, tenant):
        """Sends a batch that names no partition. A repeat has its original's id and nothing else of it, so that the two can be told apart."""
        def draw_id():
            newest, chance = self.ids[tenant], rng.random()
            if chance < .3:
                return None if chance < .03 else str(rng.randint(max(0, newest - rng.choice([3, 100, 10**6])), newest))
            self.ids[tenant] += 1
            return str(newest + 1)

        records = [{"id": draw_id(), "item": rng.randrange(ITEMS), "is_bad": rng.random() < .02} for _ in range(TENANTS[tenant])]
        batch, start, key = self.batches[tenant], self.record.now(), {"Idempotency-Key": str(uuid.uuid4())}
        body = b"\n".join(lines(tenant, batch, records, lambda: now_ms() - rng.choice([0] * 18 + [30_000, 3_600_000])))
        path, headers = (f"{self.events.path}/events", key) if batch % 2 else (f"{self.events.path}/events?producer=t{tenant}&sequence={batch}", {})
        status, reply = definite(self.cluster, path, body, headers=headers, timeout=4)
        require(status == 200, "append-once", f"batch {batch} of tenant {tenant} got {reply}")
        self.note("append", start, tenant=tenant, batch=batch, records=records, reply=reply)
        self.batches[tenant] += 1
        if rng.random() < .1:
            again = definite(self.cluster, path, body, headers=headers, timeout=4)[1]
            require(again == reply, "append-once", f"batch {batch} of tenant {tenant} got {reply}, and then {again}")

    def ask(self, rng, tenant, host=None, waits=False):
        """Returns whether an answer came. One that `waits` is a listing that must have all acknowledged events."""
        is_listing, host = waits or rng.random() < .6, host or rng.choice(self.cluster.brokers)
        window = f"e.__time >= TIMESTAMP '2020-01-01' AND e.__time < MILLIS_TO_TIMESTAMP({now_ms() // 1000 * 1000 + 120_000})"
        sql = rng.choice(QUERIES).format(keys="label, batch" if is_listing else "label", events=self.events.name, labels=self.labels.name, window=window)
        via, token = "/v1/sql" if waits else rng.choice(["/v1/sql"] * 4 + ["/druid/v2/sql", "pg"]), rng.choice(self.tokens[tenant])
        options = {"max_lag_ms": 0} if waits else rng.choice([{}, {}, {}, {"cache": False}, {"summaries": False}, {"allow_stale": True}])
        start = self.record.now()
        reply = answer_in_a_storm(self.send(host, via, token, sql, options))
        if reply is None:
            self.counts["portal: queries that a fault failed"] += 1
            return False
        require(isinstance(reply, list) or reply.get("complete"), "honest-errors", f"{sql} got {reply}")
        known = {"may_be_old": False}
        if isinstance(reply, dict):
            require(not reply["as_of"]["offsets"] and not any((reply["stats"] or {}).values()), "row-filter", f"it got {reply | {'rows': []} }")
            known = {"at": reply["as_of"]["version"], "may_be_old": "allow_stale" in options and bool(reply["stale"]), "options": options}
        groups = sorted([str(name), *map(int, numbers)] for name, *numbers in (reply if isinstance(reply, list) else reply["rows"]))
        self.note("answer", start, tenant=tenant, host=host, via=via, sql=sql, is_listing=is_listing, waits=waits, groups=groups, **known)
        return True

    def send(self, host, via, token, sql, options):
        if via == "pg":
            return postgres.query(host, sql, len(sql) % 2, user=self.events.name, token=token, timeout=5)
        body = {"query": sql, "resultFormat": "array"} if via == "/druid/v2/sql" else dict(query=sql, **options)
        return web.call(host, via, body, timeout=5, headers={"Authorization": f"Bearer {token}"})

    def ask_with_a_bad_token(self, rng):
        expected, token = rng.choice(self.bad_tokens)
        outcome = self.send(rng.choice(self.cluster.brokers), "/v1/sql", token, f"SELECT COUNT(*) FROM {self.events.name}", {})
        if answer_in_a_storm(outcome) is not None:
            require(outcome[0] == expected, "rights", f"the token {token} got {outcome}, not {expected}")
            self.counts["portal: bad tokens refused"] += 1

    def delete(self, rng):
        tenant, item, start = rng.choice(list(TENANTS)), rng.randrange(ITEMS), self.record.now()
        batch = max(0, self.batches[tenant] - rng.choice([1, 5, 10, 40]))
        reply = self.events.change("/delete", {"where": f"tenant = {tenant} AND batch = {batch} AND item = {item}"})
        self.note("delete", start, tenant=tenant, batch=batch, item=item, at=reply["version"])
        self.counts["portal: deletions"] += 1

    def replace(self, table, rows):
        """A replacement of unknown outcome can simply be made again."""
        wait("a replacement is made", lambda: not table.load_file("ndjson", b"\n".join(rows), "--holds", "events", "--replace", HISTORY).returncode)
        self.counts["portal: replacements"] += 1

    def replace_history(self, rng):
        """Its ids repeat each other and those of the stream, since loads are not deduplicated."""
        batch, start = next(self.histories), self.record.now()
        records = [{"id": str(rng.randrange(10)), "item": rng.randrange(ITEMS), "is_bad": False} for _ in range(30)]
        self.replace(self.events, [line for tenant in TENANTS for line in lines(tenant, batch, records, lambda: HISTORY_TIME)])
        self.note("history", start, batch=batch, records=records)

    def replace_labels(self, _rng):
        revision, start = next(self.revisions), self.record.now()
        rows = [{"__time": HISTORY_TIME, "tenant": tenant, "item": item, "label": label(tenant, revision, item)} for tenant in TENANTS for item in range(ITEMS)]
        self.replace(self.labels, [json.dumps(row).encode() for row in rows])
        self.note("labels", start, revision=revision)

    def add_a_partition(self, _rng):
        self.events.file = self.events.file | {"source": {"partitions": self.events.file["source"]["partitions"] + 1}}
        self.events.change("", self.events.file, "PUT")
        self.counts["portal: partitions added"] += 1

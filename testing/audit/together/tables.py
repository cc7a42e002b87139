"""The tables, and the records that are sent to their topics. Each record is also written to `NAME.ndjson`, with its place in the log."""

import collections
import json

from confluent_kafka import Producer

from .. import kafka
from ..data import DAY, MINUTE
from ..table import now_ms
from ..waiting import wait

TENANTS, CAMPAIGNS_EACH, USERS, REGIONS = 100, 100, 50_000, 12
KINDS = ["view"] * 6 + ["click"] * 3 + ["buy", None]
WITHIN_MS = 20_000
EVENTS_A_SECOND, CHANGES_A_SECOND = 1500, 150
# Days before today. The first has loads and stays raw. The others are rolled up, one with late events and one with deletions.
RAW_DAY, LATE_DAY, DELETED_DAY = 1, 6, 7


def columns(**types):
    return [{"name": name, "type": kind} for name, kind in types.items()]


EVENTS = {
    "columns": columns(__time="timestamp", tenant="long", id="string", campaign="long", visitor="long", kind="string", cost="long", batch="long"),
    "chunk": "1m", "tenant": "tenant", "dedupe": {"by": ["id"], "within": f"{WITHIN_MS}ms"}, "keep": {"raw": "3d"},
    "summaries": [{"by": ["tenant", "campaign", "kind"], "aggregates": ["COUNT(*)", "SUM(cost)"]}],
}
CAMPAIGNS = {
    "columns": columns(campaign="long", tenant="long", revision="long", op="string", label="string", region="long", budget="long"),
    "key": ["campaign"], "version": "revision", "deleted": "op = 'd'",
}
NAMES = {"columns": columns(region="long", name="string"), "key": ["region"]}


def skewed(rng, count):
    return int((count + 1) ** rng.random()) - 1


def late_stamps(rng):
    """By how many milliseconds a record's timestamp is behind its producer's clock."""
    return rng.randrange(2000)


def history(batch, count, start, length):
    """DuckDB's SQL for the rows of a load. Their ids repeat, since loads are not deduplicated."""
    def draw(salt, limit):
        return f"(hash(i || '/{batch}/{salt}') % {limit})::BIGINT"

    return f"""SELECT epoch_ms({start} + {draw("time", length)}) AS __time, {draw("tenant", TENANTS)} // (1 + {draw("skew", 4)}) AS tenant,
        (i % 1000)::VARCHAR AS id, tenant + {TENANTS} * {draw("campaign", CAMPAIGNS_EACH)} AS campaign, {draw("visitor", USERS)} AS visitor,
        ['view', 'click', 'buy'][1 + {draw("kind", 4)}] AS kind, {draw("cost", 2**30)} AS cost, {batch}::BIGINT AS batch FROM range({count}) r(i)"""


class Topic:
    def __init__(self, table):
        cluster, self.name = table.cluster, table.name
        wait("the topic exists", lambda: kafka.register(cluster.kafka_hosts(), self.name) and kafka.partitions(cluster.kafka_hosts(), self.name))
        table.file |= {"source": {"kafka": cluster.addresses("kafka"), "topic": self.name}}
        self.producer = Producer({"bootstrap.servers": cluster.addresses("kafka"), "enable.idempotence": True, "message.timeout.ms": 0,
                                  "queue.buffering.max.messages": 10**7, "reconnect.backoff.max.ms": 500, "log_level": 0})
        self.path, self.ends, self.last = cluster.dir / f"{self.name}.ndjson", [0] * cluster.options.partitions, now_ms()

    def due(self, rate):
        last, self.last = self.last, now_ms()
        return rate * min(self.last - last, 3000) // 1000

    def send(self, records):
        """Each is a key, a timestamp, and a row or None."""
        with open(self.path, "a") as file:
            for key, logged, row in records:
                part = key % len(self.ends)
                print(json.dumps({"key": key, "part": part, "place": self.ends[part], "logged": logged, "row": row}), file=file)
                self.producer.produce(self.name, row and json.dumps(row), str(key), partition=part, timestamp=logged)
                self.ends[part] += 1
        self.producer.poll(0)

    def flush(self):
        wait("Kafka has taken every record", lambda: not self.producer.flush(1))


class EventTopic(Topic):
    def __init__(self, table, today):
        super().__init__(table)
        self.today, self.ids, self.batch_ends = today, collections.Counter(), []
        self.has_late_stamps = table.nemesis.is_wanted(late_stamps)

    def event(self, rng):
        """A repeat has its original's id and nothing else of it. All tenants use the same ids."""
        tenant, chance = skewed(rng, TENANTS), rng.random()
        self.ids[tenant] += chance > .05
        number = self.ids[tenant] - (0 if chance > .05 else skewed(rng, self.ids[tenant] + 1))
        time = self.last - rng.randrange(3 * MINUTE if rng.random() < .05 else 500)
        return abs(number), self.last - late_stamps(rng) * self.has_late_stamps, {
            "__time": self.today - LATE_DAY * DAY + rng.randrange(DAY) if rng.random() < .0002 else time,
            "tenant": tenant, "id": None if chance < .005 else str(number), "campaign": tenant + TENANTS * skewed(rng, CAMPAIGNS_EACH),
            "visitor": skewed(rng, USERS), "kind": rng.choice(KINDS), "cost": "bad" if rng.random() < .001 else rng.getrandbits(30), "batch": len(self.batch_ends),
        }

    def produce(self, rng):
        self.send([self.event(rng) for _ in range(self.due(EVENTS_A_SECOND))])
        self.batch_ends.append(list(self.ends))


class CampaignTopic(Topic):
    def change(self, rng, campaign):
        """Revisions tie and go back, and a campaign sometimes goes to another tenant."""
        return campaign, self.last, None if rng.random() < .05 else {
            "campaign": campaign, "tenant": skewed(rng, TENANTS) if rng.random() < .1 else campaign % TENANTS,
            "revision": sum(self.ends) // 500 + rng.randrange(3), "op": rng.choice("uuuuuuuuuuud"),
            "label": rng.choice([None, *"abcdef"]), "region": rng.randrange(REGIONS), "budget": rng.getrandbits(30),
        }

    def fill(self, rng):
        self.send([self.change(rng, campaign) for campaign in range(TENANTS * CAMPAIGNS_EACH)])

    def produce(self, rng):
        self.send([self.change(rng, skewed(rng, TENANTS) + TENANTS * skewed(rng, CAMPAIGNS_EACH)) for _ in range(self.due(CHANGES_A_SECOND))])

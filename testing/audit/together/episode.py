"""The course: a storm, a calm in which caches fill, single faults that meet those, and old and empty disks."""

import functools
import random
import re
import time

from .. import faults, web
from ..data import DAY
from ..episodes.side_table import SideTable, in_a_storm, require
from ..portal.episode import now_and_then, swap_disks
from ..table import now_ms
from ..waiting import wait
from .changes import Changes
from .checkpoints import Copier
from .clients import Clients
from .questions import ANALYSES, PANELS, QUESTIONS
from .rules import PLANTS
from .tables import CAMPAIGNS, EVENTS, NAMES, RAW_DAY, CampaignTopic, EventTopic

EVIDENCE = ["brokers: live_reads_total", 'brokers: windows_total{reason="live"}', *(f"together: {it}" for it in [
    *(f"right answers of {question}" for question in QUESTIONS), *(f"found the plant that {plant}" for plant in PLANTS),
    "right answers to tenants", "right answers by a new table", "repeats to be dropped", "deletions", "inserts", "leaves", "choices of tuning"])]
STORM_SECONDS, CALM_SECONDS = 30, 15


def single_faults(nemesis, rng):
    """The busy broker is only paused and cut off, so that it keeps its cache."""
    cluster, cuts = nemesis.cluster, [faults.isolate] * nemesis.cluster.network.private
    deck = [(fault, rng.choice(cluster.of(role))) for role in ("ingester", "server", "coordinator") for fault in [faults.kill, faults.pause, *cuts]]
    deck += [(fault, cluster.of("broker")[0]) for fault in [faults.pause, *cuts]]
    for fault, node in rng.sample(deck, len(deck)):
        nemesis.begin(fault, [node], rng.uniform(.5, 6)).join()
        time.sleep(2)


def live_reads(host):
    found = re.search(r"^baton_broker_live_reads_total (\d+)", web.call(host, "/metrics")[1]["message"], re.MULTILINE)
    return int(found[1]) if found else 0


def wait_for_live_shards(clients, topic, rng):
    """The storm is to meet them."""
    host = clients.cluster.brokers[0]

    def attempt():
        topic.produce(rng)
        for question in PANELS:
            clients.ask(host, question, max_lag_ms=0)
        return live_reads(host)

    first = wait("the busy broker reads live shards", attempt)
    clients.counts["together: live reads beside judged answers"] += wait("it goes on reading them", lambda: attempt() - first)


def ask_everything(clients, topics):
    """At the end, every broker counts all that was sent."""
    for topic in topics.values():
        topic.flush()
    for host in clients.cluster.brokers:
        for question in PANELS | ANALYSES:
            for tenant in 1, None:
                wait("every broker answers", functools.partial(clients.ask, host, question, tenant, max_lag_ms=0, timeout_ms=60_000))
        for table, topic in topics.items():
            require(clients.newest[table] == topic.ends, "no-loss", f"{table} was sent {topic.ends}, and {host} counts {clients.newest[table]}")


def together_under_faults(nemesis):
    rng, today = random.Random(nemesis.rng.random()), now_ms() // DAY * DAY
    with (SideTable(nemesis, "events", **EVENTS) as events, SideTable(nemesis, "campaigns", **CAMPAIGNS) as campaigns,
          SideTable(nemesis, "names", **NAMES) as names, Copier(nemesis, events.name)):
        topics = {"events": EventTopic(events, today), "campaigns": CampaignTopic(campaigns)}
        for table in events, campaigns, names:
            table.create()
        clients = Clients(events, {"events": events.name, "campaigns": campaigns.name, "names": names.name, "view": f"{events.name}_view", "raw": today - RAW_DAY * DAY})
        clients.note("start", names=clients.names)
        changes = Changes(clients, topics["events"])
        topics["campaigns"].fill(rng)
        changes.begin(rng)
        wait("both tables are read", lambda: clients.ask(nemesis.cluster.brokers[0], "all labels", max_lag_ms=0))
        wait_for_live_shards(clients, topics["events"], rng)
        steps = [(topic.produce,) for topic in topics.values()] + [(clients.refresh, False)] * 10 + [(clients.refresh, True)] * 2
        steps += [(clients.sight, host, table) for host in nemesis.cluster.brokers for table in topics]
        steps += [(clients.compare,)] * 6
        gaps = {changes.change_events: 3, changes.change_names: 2, changes.change_view: 3, clients.analyse: 1, clients.copy: 4,
                functools.partial(clients.stream, topic=topics["events"]): 6}
        with in_a_storm(events, STORM_SECONDS, steps + [(now_and_then, *step) for step in gaps.items()]) as storm:
            storm.join()
            nemesis.recover()
            time.sleep(CALM_SECONDS)
            for part in filter(nemesis.is_wanted, [single_faults, swap_disks]):
                part(nemesis, rng)
        nemesis.recover()
        ask_everything(clients, topics)
        clients.note("end", duplicates=events.status()["duplicates"])
        for what, source in {"leaves": "sys.segments WHERE origin = 'rollup'", "choices of tuning": "sys.tuning WHERE origin = 'chosen'"}.items():
            clients.counts[f"together: {what}"] = events.rows(f"SELECT COUNT(*) FROM {source} AND table_name = '{events.name}'")[0][0]
        clients.state(f"DROP VIEW {events.name}_view")
        events.change_cluster(f"/v1/users/{events.name}", method="DELETE")
        nemesis.record.add("count", counts=clients.counts)


KINDS = [(together_under_faults,)]

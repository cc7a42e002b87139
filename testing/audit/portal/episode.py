"""What happens to the portal: a storm, old and empty disks in every role that may have them, and losses of etcd's quorum."""

import functools
import random
import time

from .. import faults
from ..episodes.side_table import SideTable, in_a_storm
from ..waiting import wait
from .clients import EVENTS, LABELS, TENANTS, Portal

EVIDENCE = [f"portal: {it}" for it in ["right listings", "repeats to be dropped", "repeats to be kept", "bad tokens refused", "deletions",
                                       "partitions added", "right answers by pg"]]
STORM_SECONDS = 30


def now_and_then(rng, step, seconds):
    step(rng)
    time.sleep(rng.uniform(0, 2 * seconds))


def swap_disks(nemesis, rng):
    for role in ["ingester", "server", "broker", "coordinator"]:
        for fault in faults.old_disk, faults.empty_disk:
            nodes = nemesis.cluster.of(role)
            nemesis.begin(fault, nodes if role == "ingester" else [rng.choice(nodes)], rng.uniform(.1, 2)).join()
            time.sleep(2)


def lose_quorum(nemesis, rng, portal, fault):
    """One broker misses the last commits before the loss, and comes back during it. Then another node restarts."""
    cluster = nemesis.cluster
    nemesis.recover()
    absence = rng.choice([faults.pause, faults.kill] + [faults.isolate] * cluster.network.private)
    threads = [nemesis.begin(absence, [rng.choice(cluster.of("broker"))], rng.choice([.1, 4]))]
    time.sleep(2)
    members, began = rng.sample(cluster.of("etcd"), rng.choice([2, 3]) if fault is not faults.isolate else 2), nemesis.record.now()
    # Members that were cut off together would still have a quorum among themselves.
    harms = [fault(cluster, rng, [member]) for member in members]
    for harm in harms:
        next(harm)
    start = nemesis.record.now()
    time.sleep(4)
    threads.append(nemesis.begin(rng.choice([faults.kill, faults.old_disk]), [rng.choice(cluster.of("coordinator", "broker", "ingester"))], .5))
    time.sleep(rng.uniform(3, 8))
    portal.note("no quorum", start)
    for harm in harms:
        next(harm, None)
    nemesis.record.add("fault", began, what=fault.__name__, nodes=[member.name for member in members])
    for thread in threads:
        thread.join()


def portal_under_faults(nemesis):
    rng, cluster = random.Random(nemesis.rng.random()), nemesis.cluster
    with SideTable(nemesis, "portal", **EVENTS) as events, SideTable(nemesis, "labels", **LABELS) as labels:
        events.create()
        labels.create()
        portal = Portal(events, labels)
        portal.replace_labels(rng)
        portal.replace_history(rng)
        steps = [(step, tenant) for tenant in TENANTS for step in [portal.append] + [portal.ask] * 3]
        steps += [(portal.ask_with_a_bad_token,), (functools.partial(portal.ask, waits=True), min(TENANTS))]
        changes = {portal.delete: 2, portal.replace_labels: 2, portal.replace_history: 4, portal.add_a_partition: 15}
        with in_a_storm(events, STORM_SECONDS, steps + [(now_and_then, *change) for change in changes.items()]) as storm:
            storm.join()
            nemesis.recover()
            swap_disks(nemesis, rng)
            if members := cluster.of("etcd"):
                for fault in [faults.kill, faults.pause] + [faults.isolate] * cluster.network.private:
                    lose_quorum(nemesis, rng, portal, fault)
                nemesis.recover()
                # A member that has forgotten what it confirmed ends by itself, and must be replaced.
                member = rng.choice(members)
                for fault in faults.old_disk, faults.old_disk, faults.replace_member:
                    nemesis.begin(fault, [member], .5).join()
                    time.sleep(2)
        nemesis.recover()
        for tenant in TENANTS:
            for host in cluster.brokers:
                wait("every broker lists all of a tenant's events", functools.partial(portal.ask, rng, tenant, host, waits=True))
        events.change_cluster(f"/v1/users/{events.name}", method="DELETE")
        nemesis.record.add("count", counts=portal.counts)


KINDS = [(portal_under_faults,)]

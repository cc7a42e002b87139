"""Disks that are not mounted, are full, or fail their reads. The judge's tables are under load meanwhile, and all rules hold for them."""

import time

from .. import faults, web
from ..waiting import poll, wait
from .side_table import SideTable, require

FAULT_SECONDS = 4, 8  # The least is longer than a node takes to notice that deep storage has no owner record.
REPAIR_SECONDS = 120
BATCH_ROWS = 100


def restart_on_empty_disks(nemesis):
    """Afterwards nothing is left but what deep storage and the log have."""
    cluster = nemesis.cluster
    for _ in faults.kill(cluster, nemesis.rng, cluster.of("coordinator", "broker")):
        nemesis.begin(faults.empty_disk, cluster.of("server", "ingester"), 0).join()


def changes_during(nemesis, fault, nodes):
    """A load and a deletion are sent during the fault. Each that is acknowledged must outlast the fault and a restart of all."""
    with SideTable(nemesis, "disks") as table:
        table.create()
        table.append(*table.batch(BATCH_ROWS))
        running, rng = nemesis.begin(fault, nodes, nemesis.rng.uniform(*FAULT_SECONDS)), nemesis.rng
        time.sleep(rng.uniform(.1, 2))
        deleted, _ = web.call(rng.choice(table.cluster.brokers), f"{table.path}/delete", dict(where="batch = 0"), timeout=3)
        loaded = table.load(table.batch(BATCH_ROWS)[1]).returncode
        running.join()
        restart_on_empty_disks(nemesis)
        nemesis.recover()
        counts = table.counts()
        require(counts.get(0, 0) in ([0] if deleted == 200 else [0, BATCH_ROWS]), "durable", f"a deletion got {deleted}, and the batches have {counts}")
        require(counts.get(1, 0) in {0: [BATCH_ROWS], 1: [0]}.get(loaded, [0, BATCH_ROWS]), "durable", f"a load ended with {loaded}, and the batches have {counts}")


def lost_mount(nemesis):
    changes_during(nemesis, faults.lose_mount, nemesis.cluster.baton)


def full_deep_storage(nemesis):
    changes_during(nemesis, faults.fill_disk, [])


def full_disk(nemesis, role):
    """No query may fail. The log must also start on its full disk."""
    node, start = nemesis.rng.choice(nemesis.cluster.of(role)), nemesis.record.now()
    for _ in faults.fill_disk(nemesis.cluster, nemesis.rng, [node]):
        time.sleep(nemesis.rng.uniform(*FAULT_SECONDS))
        if role == "log":
            nemesis.begin(faults.kill, [node], 0).join()
            wait("the log has started on a full disk", lambda: web.call(node.host, "/health")[0] == 200)
    nemesis.record.add("fault", start, what="fill disk", nodes=[node.name])
    nemesis.recover()
    nemesis.record.add("period", start, state=f"one {role} has a full disk")


def full_output(nemesis):
    """Every node runs for a while without room for the lines that it logs."""
    cluster, start = nemesis.cluster, nemesis.record.now()
    for node in cluster.baton:
        node.stop()
        node.start("/dev/full")
    time.sleep(nemesis.rng.uniform(*FAULT_SECONDS))
    nemesis.begin(faults.kill, cluster.baton, 0).join()  # This notices those that have died.
    nemesis.record.add("fault", start, what="no room for log lines", nodes=[node.name for node in cluster.baton])
    nemesis.recover()


def unreadable_segment(nemesis):
    """A server that has lost its copy meets the bad original, which the other holder must then restore."""
    cluster = nemesis.cluster
    with SideTable(nemesis, "unreadable", tuning="off") as table:
        table.create()
        wait("a file is loaded", lambda: table.load(table.batch(BATCH_ROWS)[1]).returncode == 0)
        file = cluster.deep / "segments" / table.segments()[0]
        holders = lambda: [node for node in cluster.of("server") if file.name in {held.name for held in faults.segments(node.dir)}]
        wait("two servers have it", lambda: len(holders()) >= 2)
        content, start = file.read_bytes(), nemesis.record.now()
        for _ in faults.spoil_for_a_while(nemesis.rng, [file], faults.UNREADABLE):
            nemesis.begin(faults.empty_disk, holders()[:1], 0).join()
            is_restored = poll(lambda: not file.is_symlink() and file.exists() and file.read_bytes() == content, REPAIR_SECONDS)
        nemesis.record.add("fault", start, what="a segment is unreadable", nodes=["deep"])
        require(is_restored, "restored", f"{file.name} failed its reads, and was not restored from a server's copy")
    nemesis.recover()


def unreadable_commits(nemesis):
    """All nodes start while one copy of each recent commit fails its reads."""
    cluster, start = nemesis.cluster, nemesis.record.now()
    for _ in faults.kill(cluster, nemesis.rng, cluster.baton):
        spoilt = faults.spoil_for_a_while(nemesis.rng, faults.recent_commits(cluster, nemesis.rng), faults.UNREADABLE)
        next(spoilt)
    if not poll(nemesis.status, REPAIR_SECONDS):
        nemesis.record.broken("recovers", "one copy of some commits fails its reads, and the cluster does not start")
    next(spoilt, None)
    nemesis.record.add("fault", start, what="commits are unreadable", nodes=["deep"])
    nemesis.recover()


KINDS = [(lost_mount,), (full_deep_storage,), (full_disk, "server"), (full_disk, "log"), (full_output,), (unreadable_segment,), (unreadable_commits,)]

"""The drills' faults. As in `audit.faults`, each is a generator that does its harm, yields while that lasts, and then mends it.

A fault may yield a note for the record. If it sees a promise broken, it raises `Breach` once it has mended what it can.
"""

import contextlib
import shutil
import signal
import subprocess
import time

from .. import faults, web
from ..cluster import PEER
from ..episodes.side_table import Breach, require
from ..losses import read
from ..waiting import poll
from . import cuts

RECOVERY_TIMEOUT_SECONDS = 120  # The documents name no limit for recovery or repair. These two tell slow from stuck.
REPAIR_TIMEOUT_SECONDS = 60
LONG_PAUSE_SECONDS = 22  # Longer than the drills' `--garbage-grace` and `--load-timeout`.
# Which roles each role calls, from docs/guides/operating.md.
CALLS = dict(broker=["coordinator", "server", "ingester", "log", "kafka", "etcd", "s3"],
             coordinator=["coordinator", "server", "log", "kafka", "etcd", "s3"], ingester=["coordinator", "log", "kafka", "s3"],
             server=["coordinator", "s3"], log=["coordinator"], etcd=["etcd"], kafka=[], s3=[])


def is_ready(node):
    if node.role == "etcd":
        return web.call(node.host, "/health", timeout=2, port=PEER)[0] == 200
    if node.role in ("kafka", "s3"):
        return web.listens(node.host, PEER)
    return web.call(node.host, "/ready", timeout=2)[0] == 200


def kill(cluster, rng, nodes):
    """The nodes are paused first, so that they all end at one instant. They start again in any order."""
    for node in nodes:
        node.send(signal.SIGSTOP)
    yield from faults.kill(cluster, rng, rng.sample(nodes, len(nodes)))


def flap(cluster, rng, nodes):
    """A node is killed four times in quick succession, mostly before it is ready again."""
    for _ in range(4):
        list(faults.kill(cluster, rng, nodes))
        time.sleep(rng.uniform(0, 1))
    yield


def long_pause(cluster, rng, nodes):
    for _ in faults.pause(cluster, rng, nodes):
        time.sleep(LONG_PAUSE_SECONDS)
        yield


def rolling_restart(cluster, rng, nodes):
    statuses = {}
    for node in nodes:
        statuses[node.name] = node.stop(signal.SIGTERM)
        node.start()
        poll(lambda: is_ready(node), RECOVERY_TIMEOUT_SECONDS)
    yield
    require(not any(statuses.values()), "stays-up", f"on SIGTERM, the nodes ended with {statuses}")


def drain_and_kill(cluster, rng, nodes):
    def baton_node(*words):
        argv = [cluster.options.baton, "node", *words, f"--url=http://{cluster.brokers[0]}:{web.HTTP}"]
        return subprocess.run(argv, capture_output=True, text=True, env=cluster.env)

    (node,) = nodes
    drain = baton_node("drain", node.name, f"--wait={RECOVERY_TIMEOUT_SECONDS}s")
    yield from kill(cluster, rng, nodes)
    for ran in drain, baton_node("undrain", node.name):
        require(ran.returncode == 0, "recovers", f"{ran.args[1:4]} failed: {ran.stderr}")


def recent_disk(cluster, rng, nodes):
    """A server restarts on a copy of its disk that is a few seconds old."""
    (node,) = nodes
    copy = node.dir.with_suffix(".recent")
    for _ in faults.pause(cluster, rng, nodes):
        shutil.copytree(node.dir, copy)
    time.sleep(4)
    for _ in faults.kill(cluster, rng, nodes):
        shutil.rmtree(node.dir)
        copy.rename(node.dir)
        yield


def corrupt(rng, file):
    """Flips a bit or cuts the file short. It never deletes the file, so a file that is gone afterwards was collected as garbage."""
    faults.spoil(rng, file, faults.TRUNCATE if rng.random() < .3 else faults.FLIP)


def damage_running_disk(cluster, rng, nodes):
    for node in nodes:
        for file in faults.segments(node.dir):
            if rng.random() < .5:
                corrupt(rng, file)
    yield


def damage_stopped_disk(cluster, rng, nodes):
    for _ in faults.kill(cluster, rng, nodes):
        yield from damage_running_disk(cluster, rng, nodes)


@contextlib.contextmanager
def damaged_until_repair(rng, files, timeout=REPAIR_TIMEOUT_SECONDS):
    """After the block, each file must get its old bytes back, or be collected. If one is collected too early, queries show it."""
    def still_damaged():
        return [file.name for file in files if read(file) not in (sound[file], None)]

    sound = {file: read(file) for file in files}
    for file in files:
        corrupt(rng, file)
    yield
    if not poll(lambda: not still_damaged(), timeout):
        raise Breach("restored", f"still damaged in deep storage after {timeout} s: {still_damaged()}")


def damage_deep_and_wipe(cluster, rng, nodes):
    """Damages segments in deep storage, and wipes one of the servers that have a good copy."""
    (wiped,) = nodes
    elsewhere = {file.name for server in cluster.of("server") if server is not wiped for file in faults.segments(server.dir)}
    names = [file.name for file in faults.segments(wiped.dir) if file.name in elsewhere]
    with damaged_until_repair(rng, [cluster.deep / "segments" / name for name in rng.sample(names, min(5, len(names)))]):
        for _ in faults.empty_disk(cluster, rng, nodes):
            yield f"{min(5, len(names))} files"


def is_from_stream(file):
    """Whether the file's footer (docs/reference/segment-format.md) names the column of offsets, which the files of loads lack."""
    content = read(file) or b""
    footer_bytes = int.from_bytes(content[-20:-16], "little")
    return b"__offset" in content[-20 - footer_bytes:-20]


def damage_tail(cluster, rng, nodes):
    """Damages files of tails, which ingesters must repair.

    `nodes` are all the servers. While they are down there are no jobs and no handoffs, so a new file with offsets is a tail's.
    """
    def newest():
        return [file for file in faults.segments(folder) if file not in before and is_from_stream(file)][-8:]

    folder = cluster.deep / "segments"
    with during(kill(cluster, rng, nodes)):
        before = set(faults.segments(folder))
        time.sleep(2)
        files = poll(newest, RECOVERY_TIMEOUT_SECONDS)
        require(files, "restored", f"no file of a tail was written in {RECOVERY_TIMEOUT_SECONDS} s, so none could be damaged")
        time.sleep(1)
        with damaged_until_repair(rng, files):
            yield f"{len(files)} files"


def damage_catalog_and_kill(cluster, rng, nodes):
    """Damages for good one of the two copies of every commit, and one of the two snapshots. Then a node must start from them."""
    for commit in cluster.deep.glob("sequence/commits/*.commit"):
        version = int(commit.stem)
        copy = commit if version % 2 else commit.with_suffix(".claim")  # Always the same copy, since this fault may come again.
        if version % 3:
            corrupt(rng, copy)
        else:
            copy.unlink(missing_ok=True)
    snapshots = sorted(cluster.deep.glob("catalog/snapshots/[0-9]*"))[-2:]
    if len(snapshots) == 2 and cluster.damaged_snapshot not in snapshots:
        cluster.damaged_snapshot = snapshots[-1]
        corrupt(rng, snapshots[-1])
    yield from kill(cluster, rng, nodes)


def delete_every_copy(cluster, rng, names):
    """Deletes those segments from deep storage and from all servers, which restart. Nothing mends this."""
    servers = cluster.of("server")
    for _ in kill(cluster, rng, servers):
        for folder in cluster.deep, *(server.dir for server in servers):
            for file in faults.segments(folder):
                if file.name in names:
                    file.unlink(missing_ok=True)
    poll(lambda: all(map(is_ready, servers)), 5)


def isolate(cluster, rng, nodes):
    """Clients still reach the node."""
    calls = [call for node in nodes for other in cluster.nodes for call in ((node, other), (other, node))]
    return cuts.cut_calls(cluster, calls, rng.choice(["requests lost", "reset"]))


def cut_one_way(cluster, rng, nodes):
    """Cuts the calls that a node makes, or those that it gets: with all its peers, with those of one role, or with a single one."""
    (node,) = nodes
    callees, callers = cluster.of(*CALLS[node.role]), [other for other in cluster.nodes if node.role in CALLS[other.role]]
    is_outward = bool(callees) and (not callers or rng.random() < .5)
    peers = callees if is_outward else callers
    peers = rng.choice([peers, cluster.of(rng.choice(peers).role), [rng.choice(peers)]])
    calls = [(node, peer) if is_outward else (peer, node) for peer in peers]
    for kind in cuts.cut_calls(cluster, calls, rng.choice(list(cuts.KINDS))):
        yield f"{kind}, in calls {'to' if is_outward else 'from'} {' '.join(peer.name for peer in peers)}"


def split(cluster, rng, nodes):
    """`nodes` cannot call the others, and most of the others cannot call them."""
    calls = [(node, other) for node in nodes for other in cluster.nodes if other not in nodes]
    calls += [(other, node) for node, other in calls if rng.random() < .8]
    return cuts.cut_calls(cluster, calls, rng.choice(list(cuts.KINDS)))


def lose_acknowledgement(cluster, rng, nodes):
    """The coordinators' replies to brokers are lost, so a change that is under way is made, and then repeated."""
    return cuts.cut_calls(cluster, [(broker, node) for broker in cluster.of("broker") for node in nodes], "replies lost")


@contextlib.contextmanager
def during(fault):
    """Holds a fault for the length of a `with` block, and mends it even if the block raises."""
    note = next(fault)
    try:
        yield note
    finally:
        next(fault, None)

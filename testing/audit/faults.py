"""The faults. Each is a generator: it does its harm, yields for as long as that lasts, and then mends it."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time

from . import web
from .cluster import DISK_BYTES, PEER
from .waiting import wait

FLIP, ZERO, TRUNCATE, DELETE, UNREADABLE = range(5)  # The ways to spoil a file. The last is used only where it is asked for.


def kill(cluster, rng, nodes):
    for node in nodes:
        node.stop()
    yield
    for node in nodes:
        node.start()


def terminate(cluster, rng, nodes):
    for node in nodes:
        node.stop(signal.SIGTERM)
    yield
    for node in nodes:
        node.start()


def pause(cluster, rng, nodes):
    for node in nodes:
        node.send(signal.SIGSTOP)
    yield
    for node in nodes:
        node.send(signal.SIGCONT)


def empty_disk(cluster, rng, nodes):
    for _ in kill(cluster, rng, nodes):
        for node in nodes:
            gone = node.dir.with_suffix(".gone")  # First out of reach of the faults that remove single files.
            shutil.rmtree(node.dir.rename(gone))
            node.dir.mkdir()
        yield


def old_disk(cluster, rng, nodes):
    """Swaps each disk for the one that the node had when this last happened to it."""
    for _ in kill(cluster, rng, nodes):
        for node in nodes:
            old, spare = node.dir.with_suffix(".old"), node.dir.with_suffix(".spare")
            node.dir.rename(spare)
            if not old.exists():
                shutil.copytree(spare, old)
            old.rename(node.dir)
            spare.rename(old)
        yield


def cut(cluster, pairs):
    pairs = [(a.host, b.host) for a, b in pairs]
    cluster.network.cut(pairs)
    yield
    cluster.network.cut(pairs, -1)


def isolate(cluster, rng, nodes):
    """Cuts the nodes off from all other nodes. Clients still reach them."""
    others = [node for node in cluster.nodes if node not in nodes]
    return cut(cluster, [pair for a in nodes for b in others for pair in ((a, b), (b, a))])


def one_way(cluster, rng, nodes):
    others, way = [node for node in cluster.nodes if node not in nodes], rng.choice([1, -1])
    return cut(cluster, [(a, b)[::way] for a in nodes for b in others])


def some_links(cluster, rng, nodes):
    others = [node for node in cluster.nodes if node not in nodes and rng.random() < .5]
    return cut(cluster, [pair for a in nodes for b in others for pair in ((a, b), (b, a))])


def split(cluster, rng, nodes):
    return isolate(cluster, rng, [node for node in cluster.nodes if node in nodes or rng.random() < .35])


def deep_is_silent(cluster, rng, nodes):
    return cut(cluster, [pair for a in nodes for b in cluster.of("s3") for pair in ((a, b), (b, a))])


def deep_is_unreachable(cluster, rng, nodes):
    """The nodes' new connections to deep storage fail at once."""
    route = f"unreachable {cluster.of('s3')[0].host}"
    for node in nodes:
        cluster.network.ip(node.host, f"route add {route}")
    yield
    for node in nodes:
        cluster.network.ip(node.host, f"route del {route}")


def lose_mount(cluster, rng, nodes):
    """Each of the nodes sees an empty folder in place of deep storage."""
    def on(node, *command):
        mounts = f"/proc/{node.process.pid}/ns/mnt"
        with contextlib.suppress(FileNotFoundError):  # A node that has died is noticed later.
            wait("a node that has just started has mounts of its own", lambda: os.readlink(mounts) != os.readlink("/proc/self/ns/mnt"))
            subprocess.run(["nsenter", f"--mount={mounts}", *command, cluster.deep], check=True)

    mount_point = tempfile.mkdtemp(prefix="mount-point-", dir=cluster.dir / "disks")
    for node in nodes:
        on(node, "mount", "--bind", mount_point)
    yield
    for node in nodes:
        on(node, "umount", "--lazy")


def fill_disk(cluster, rng, nodes):
    """Leaves no room on the nodes' disks or, without nodes, in deep storage. What is deleted meanwhile makes room."""
    def resize(disk, size):
        return subprocess.run(["mount", "-o", f"remount,size={size}", disk], capture_output=True).returncode == 0

    disks = [node.dir.parent for node in nodes] or [cluster.deep.parent]
    for disk in disks:
        wait("a disk is shrunk", lambda: resize(disk, shutil.disk_usage(disk).used + (1 << 20)))
        with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
    yield
    for disk in disks:
        (disk / "filler").unlink()
        wait("a disk is enlarged", lambda: resize(disk, DISK_BYTES))


def spoil(rng, file, how=None):
    """Flips a bit, zeroes a stretch, cuts the file short, deletes it, or makes its reads fail with EIO. It may be gone already."""
    with contextlib.suppress(FileNotFoundError), open(file, "r+b") as handle:
        content, how = handle.read(), rng.randrange(4) if how is None else how
        at = handle.seek(rng.randrange(len(content) or 1))
        if how == FLIP and content:
            handle.write(bytes([content[at] ^ 1 << rng.randrange(8)]))
        elif how == ZERO:
            handle.write(bytes(min(512, len(content) - at)))
        elif how == TRUNCATE:
            handle.truncate(at)
        elif how == UNREADABLE:
            file.with_suffix(".link").symlink_to("/proc/self/mem")  # No process has its first page mapped.
            file.with_suffix(".link").rename(file)
        else:
            file.unlink()


def by_age(file):
    """A file's name is VERSION-NONCE, and from format 11 on NONCE_VERSION."""
    return "-".join(reversed(file.stem.split("_"))), file


def segments(directory):
    """Oldest first."""
    with contextlib.suppress(FileNotFoundError):
        return sorted(set(directory.rglob("*.seg")), key=by_age)  # A listing beside renames can name a file twice.
    return []


def damage_disk(cluster, rng, nodes):
    for node in nodes:
        for file in segments(node.dir):
            if rng.random() < .15:
                spoil(rng, file)
    yield


def put_back(file, content):
    file.with_suffix(".restored").write_bytes(content)
    file.with_suffix(".restored").rename(file)


def spoil_for_a_while(rng, files, how=None):
    """Spoils the files, and puts them back afterwards as if from a backup, because other faults may take the last good copy meanwhile."""
    backup = {}
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            backup[file] = file.read_bytes()
            spoil(rng, file, how)
    yield
    for file, content in backup.items():
        put_back(file, content)


def damage_deep(cluster, rng, nodes):
    """Damages a few segments in deep storage, and more of the newest files, which are checkpoints and seals."""
    files = segments(cluster.deep)
    return spoil_for_a_while(rng, [file for i, file in enumerate(reversed(files)) if rng.random() < (.2 if i < 200 else .01)])


def damage_every_copy(cluster, rng, nodes):
    held = [file for server in cluster.of("server") for file in segments(server.dir)]
    names = {file.name for file in rng.sample(held, min(len(held), 20))}
    for _ in spoil_for_a_while(rng, [cluster.deep / "segments" / name for name in sorted(names)]):
        for file in held:
            if file.name in names:
                spoil(rng, file)
        yield


def recent_commits(cluster, rng):
    """One of the two copies of each."""
    return [file.with_suffix(rng.choice([".claim", ".commit"])) for file in sorted(set(cluster.deep.glob("sequence/commits/*.commit")))[-20:]]


def damage_catalog(cluster, rng, nodes):
    """Damages the catalog's newest snapshot, and one of the two copies of recent commits."""
    snapshots = sorted(file for file in cluster.deep.glob("catalog/snapshots/*") if file.name.isdigit())
    return spoil_for_a_while(rng, snapshots[1:][-1:] + recent_commits(cluster, rng))


def fail_reads(cluster, rng, nodes):
    """Reads fail for some of the newest files in deep storage, and for one copy of recent commits."""
    files = [file for file in segments(cluster.deep)[-200:] if rng.random() < .2]
    return spoil_for_a_while(rng, files + recent_commits(cluster, rng), UNREADABLE)


def replace_member(cluster, rng, nodes):
    """An etcd member loses its disk, and is replaced as docs/guides/catalog.md says."""
    (node,) = nodes

    def etcd(verb, body):
        other = rng.choice([member for member in cluster.of("etcd") if member is not node])
        return web.call(other.host, f"/v3/cluster/member/{verb}", body, timeout=3, port=PEER)[1]

    def reach(wanted):
        members = etcd("list", {}).get("members")
        listed = [member for member in members or [] if member["peerURLs"] == urls]
        if members and bool(listed) != wanted:
            return "members" in (etcd("add", dict(peerURLs=urls)) if wanted else etcd("remove", dict(ID=listed[0]["ID"])))
        return members

    urls = [f"http://{node.host}:{web.HTTP}"]
    for _ in empty_disk(cluster, rng, nodes):
        yield
        wait("the member is removed", lambda: reach(False))
        time.sleep(1)
        wait("the member is added", lambda: reach(True))
        time.sleep(1)
        node.argv[-1] = "existing"
    wait("the member has joined", lambda: web.call(node.host, "/health", timeout=2, port=PEER)[0] == 200)


def drain(cluster, rng, nodes):
    def ask(method, node):
        status, _ = web.call(rng.choice(cluster.brokers), f"/v1/nodes/{node.name}/drain", b"", timeout=10, method=method)
        return status == 200

    for node in nodes:
        ask("POST", node)
    yield
    for node in nodes:
        wait("the drain is ended", lambda: ask("DELETE", node))

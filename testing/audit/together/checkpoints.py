"""The offsets of versions that no admin was told, from the catalog's commits.

The commits are copied before the catalog trims them. They are not decoded: a checkpoint is found by its first four numbers, which are its partition,
its epoch, and its first and last offset. Only checkpoints that lead from one admin's offsets to the next admin's count.
"""

import base64
import collections
import contextlib
import re
import threading

from .. import web
from ..cluster import PEER

VARINT = rb"[\x80-\xff]*[\x00-\x7f]"


def to_base64(content):
    return base64.b64encode(content).decode()


class Copier:
    """Appends to `NAME.commits` during a `with` block. A fault may have damaged one of a commit's two files, so both are copied."""

    def __init__(self, nemesis, name):
        self.nemesis, self.cluster, self.path = nemesis, nemesis.cluster, nemesis.cluster.dir / f"{name}.commits"
        self.copied_files, self.next_key, self.stop = set(), b"baton/commits/", threading.Event()

    def __enter__(self):
        self.thread = self.nemesis.spawn(self.keep_copying)

    def __exit__(self, *_):
        self.stop.set()
        self.thread.join()
        self.copy()

    def keep_copying(self):
        while not self.stop.wait(1):
            self.copy()

    def from_files(self):
        for file in set(self.cluster.deep.glob("sequence/commits/*.c*")) - self.copied_files:
            with contextlib.suppress(OSError, ValueError):
                yield int(file.stem), to_base64(file.read_bytes())
                self.copied_files.add(file)

    def from_etcd(self):
        for member in self.cluster.of("etcd"):
            keys = {"key": to_base64(self.next_key), "range_end": to_base64(b"baton/commits0"), "serializable": True}
            for entry in web.call(member.host, "/v3/kv/range", keys, timeout=2, port=PEER)[1].get("kvs", []):
                key = base64.b64decode(entry["key"])
                self.next_key = key + b"\0"
                yield int(key.rpartition(b"/")[2]), entry["value"]

    def copy(self):
        with open(self.path, "a") as file:
            for version, content in self.from_etcd() if self.cluster.options.etcd else self.from_files():
                print(version, content, file=file)


def read_commits(directory, name):
    """The bytes of all copies of each version's commit."""
    commits = collections.defaultdict(bytes)
    for line in (directory / f"{name}.commits").read_text().splitlines():
        version, _, content = line.partition(" ")
        commits[int(version)] += base64.b64decode(content)
    return commits


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def reachable(commit, partition, start, most):
    """The offsets up to `most` at which this commit may have left a partition that was at `start`."""
    pattern = b"(?=%b%b%b(%b))" % (re.escape(varint(partition)), VARINT, re.escape(varint(start)), VARINT)
    ends = {sum(byte % 128 << 7 * place for place, byte in enumerate(end)) for end in re.findall(pattern, commit)} if varint(start) in commit else ()
    return {start}.union(*(reachable(commit, partition, end, most) for end in ends if start < end <= most))


def offsets_after_each(commits, partition, first, last):
    """The offsets that a partition had after each of the commits that took it from `first` to `last`, or None if they do not show that.

    A commit has several only if other bytes happen to look like a checkpoint that fits too.
    """
    # Listing the paths themselves would multiply them with each commit that has such bytes.
    steps, offsets = [], {first}
    for commit in commits:
        steps.append({start: reachable(commit, partition, start, last) for start in offsets})
        offsets = set().union(*steps[-1].values())
    after, offsets = [], offsets & {last}
    for step in reversed(steps):
        after.append(sorted(offsets))
        offsets = {start for start, ends in step.items() if ends & offsets}
    return after[::-1] if offsets and after else None

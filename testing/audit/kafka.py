"""Just enough of Kafka's protocol for an idempotent producer: a batch that is sent again is appended once.

With several brokers it also finds leaders, places a topic and calls an election. Each function takes all brokers' `hosts`.
"""

import collections
import io
import random
import socket
import struct
import time

from .cluster import PEER

PRODUCE, METADATA, CREATE_TOPICS, INIT_PRODUCER_ID, ELECT_LEADERS = 0, 3, 19, 22, 43
TOPIC_ALREADY_EXISTS, UNCLEAN = 36, 1
METADATA_TIMEOUT_SECONDS = 2  # Another broker can be asked instead of one that is paused.
Partition = collections.namedtuple("Partition", "leader replicas in_sync")  # The leader's host or None, and two numbers of brokers.

CRC32C = list(range(256))
for _ in range(8):
    CRC32C = [c >> 1 ^ 0x82F63B78 * (c & 1) for c in CRC32C]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC32C[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def varint(n):
    n, out = n << 1 ^ n >> 63, b""
    while n > 127:
        n, out = n >> 7, out + bytes([n & 127 | 128])
    return out + bytes([n])


def string(text):
    return struct.pack("!h", len(text)) + text.encode()


def call(host, key, version, body, timeout=15):
    request = struct.pack("!hhi", key, version, 0) + string("audit") + body
    with socket.create_connection((host, PEER), timeout) as connection, connection.makefile("rb") as replies:
        connection.sendall(struct.pack("!i", len(request)) + request)
        return replies.read(struct.unpack("!i", replies.read(4))[0])[4:]


class Reply(io.BytesIO):
    def take(self, layout):
        return struct.unpack(f"!{layout}", self.read(struct.calcsize(f"!{layout}")))

    def string(self):
        return self.read(max(0, *self.take("h"))).decode()

    def array(self, element):
        return [element() for _ in range(*self.take("i"))]


def partitions(hosts, topic):
    """What some broker knows of the topic's partitions, by number. Nothing, if it does not answer."""
    def broker():
        (number,), host, _port, _rack = reply.take("i"), reply.string(), reply.take("i"), reply.string()
        return number, host

    def partition():
        _error, number, leader = reply.take("hii")
        replicas, in_sync = (len(reply.array(lambda: reply.take("i"))) for _ in range(2))
        return number, Partition(brokers.get(leader), replicas, in_sync)

    try:
        reply = Reply(call(random.choice(hosts), METADATA, 4, struct.pack("!i", 1) + string(topic) + b"\0", METADATA_TIMEOUT_SECONDS))
        _throttle, brokers = reply.take("i"), dict(reply.array(broker))
        _cluster, _controller_topics_error, _name, _internal = reply.string(), reply.take("iih"), reply.string(), reply.take("?")
        return dict(reply.array(partition))
    except (OSError, struct.error):
        return {}


def leader(hosts, topic, partition):
    known = partitions(hosts, topic).get(partition)
    return known and known.leader


def fully_replicated(hosts, topic):
    known = partitions(hosts, topic).values()
    return bool(known) and all(partition.leader and partition.in_sync == partition.replicas for partition in known)


def create_topic(hosts, topic, replicas):
    """A topic of one partition, on the brokers with those ids. It takes writes with a single replica left. Whether it exists now."""
    placement = struct.pack(f"!ihiii{len(replicas)}i", -1, -1, 1, 0, len(replicas), *replicas)
    settings = struct.pack("!i", 1) + string("min.insync.replicas") + string("1")
    try:
        reply = call(random.choice(hosts), CREATE_TOPICS, 2, struct.pack("!i", 1) + string(topic) + placement + settings + struct.pack("!i?", 10_000, False))
        return struct.unpack_from("!h", reply, 8 + len(string(topic)))[0] in (0, TOPIC_ALREADY_EXISTS)
    except (OSError, struct.error):
        return False


def elect_uncleanly(hosts, topic, host):
    """Asks that partition 0 gets any live replica as its leader. Whether that is `host` by now."""
    try:
        call(random.choice(hosts), ELECT_LEADERS, 1, struct.pack("!bi", UNCLEAN, 1) + string(topic) + struct.pack("!iii", 1, 0, 5000))
    except (OSError, struct.error):
        return False
    return leader(hosts, topic, 0) == host


def register(hosts, topic):
    """Creates the topic by asking for it. A new producer's id, or None if Kafka is not ready."""
    host = random.choice(hosts)
    try:
        call(host, METADATA, 4, struct.pack("!i", 1) + string(topic) + b"\1")
        _, error, producer, _ = struct.unpack("!ihqh", call(host, INIT_PRODUCER_ID, 1, struct.pack("!hi", -1, 60_000)))
        return None if error else [producer]
    except (OSError, struct.error):
        return None


def append(hosts, topic, partition, producer, sequence, values):
    """The first value's offset, or None if the outcome is unknown."""
    host = hosts[0] if len(hosts) == 1 else leader(hosts, topic, partition)
    if not host:
        return None
    records = [b"\0\0" + varint(i) + varint(-1) + varint(len(value)) + value + b"\0" for i, value in enumerate(values)]
    now = int(time.time() * 1000)
    checked = struct.pack("!hiqqqhii", 0, len(values) - 1, now, now, producer, 0, sequence, len(values))
    checked += b"".join(varint(len(record)) + record for record in records)
    batch = struct.pack("!qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
    body = struct.pack("!hhii", -1, -1, 10_000, 1) + string(topic) + struct.pack("!iii", 1, partition, len(batch)) + batch
    try:
        error, offset = struct.unpack_from("!hq", call(host, PRODUCE, 7, body), 4 + len(string(topic)) + 8)
        return None if error else offset
    except (OSError, struct.error):
        return None

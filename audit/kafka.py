"""Just enough of Kafka's protocol for an idempotent producer: a batch that is sent again is appended once."""

import socket
import struct
import time

from .cluster import PEER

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


def call(host, key, version, body):
    request = struct.pack("!hhi", key, version, 0) + string("audit") + body
    with socket.create_connection((host, PEER), 15) as connection, connection.makefile("rb") as replies:
        connection.sendall(struct.pack("!i", len(request)) + request)
        return replies.read(struct.unpack("!i", replies.read(4))[0])[4:]


def register(host, topic):
    """Creates the topic by asking for it. A new producer's id, or None if Kafka is not ready."""
    try:
        call(host, 3, 4, struct.pack("!i", 1) + string(topic) + b"\1")
        _, error, producer, _ = struct.unpack("!ihqh", call(host, 22, 1, struct.pack("!hi", -1, 60_000)))
        return None if error else [producer]
    except (OSError, struct.error):
        return None


def append(host, topic, partition, producer, sequence, values):
    """The first value's offset, or None if the outcome is unknown."""
    records = [b"\0\0" + varint(i) + varint(-1) + varint(len(value)) + value + b"\0" for i, value in enumerate(values)]
    now = int(time.time() * 1000)
    checked = struct.pack("!hiqqqhii", 0, len(values) - 1, now, now, producer, 0, sequence, len(values))
    checked += b"".join(varint(len(record)) + record for record in records)
    batch = struct.pack("!qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
    body = struct.pack("!hhii", -1, -1, 10_000, 1) + string(topic) + struct.pack("!iii", 1, partition, len(batch)) + batch
    try:
        error, offset = struct.unpack_from("!hq", call(host, 0, 7, body), 4 + len(string(topic)) + 8)
        return None if error else offset
    except (OSError, struct.error):
        return None

#!/usr/bin/env python3
"""In a long column, a Protobuf Timestamp is in nanoseconds, but in microseconds before 1678 and after 2262, so 9999 sorts before 2023.

Promise: docs/guides/ingesting.md: "A value is converted if nothing is lost", and `Timestamp` stands for its value. The years 1 and
9999 are the usual markers of "never" and "for ever". Nothing in the stored number tells which unit it has.

Cause, as seen from outside: a time that nanoseconds cannot hold is kept in microseconds, and a long column takes the count without its
unit. One that microseconds cannot hold becomes the greatest long, and the string 9223372036854775, whatever it was.

Right: all of a column's values have one unit, and a record whose time does not fit is rejected.
"""
from _input import *

SCHEMA = 'syntax = "proto3"; import "google/protobuf/timestamp.proto"; message R { google.protobuf.Timestamp ends = 1; }'
USUAL, OTHERS = 1_700_000_000, [253_402_300_799, -62_135_596_800, 1_700_000_000_123_456]
varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def main():
    with Cluster(*SMALL) as cluster, Kafka(cluster, "t") as kafka:
        times = {seconds: b"\x08" + varint(seconds % 2**64) for seconds in [USUAL, *OTHERS]}
        kafka.send("t", [{"key": str(seconds), "value": b"\x0a" + varint(len(time)) + time} for seconds, time in times.items()])
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "seconds": {"type": "long", "from": "$kafka.key"}, "ends": "long"}
        cluster.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "schema": SCHEMA})
        need(until(lambda: [it["offsets"]["saved"] for it in status_of(cluster, "t")["partitions"]] == [len(times)], 60), "the topic was not read")
        stored = dict(cluster.rows("SELECT seconds, ends FROM t"))
        unit = need(stored.get(USUAL), "the usual time was not stored") // USUAL
        for seconds, ends in stored.items():
            promised(ends == seconds * unit, f"{USUAL} s are stored as {stored[USUAL]}, but {seconds} s as {ends}")
        promised(len(stored) + status_of(cluster, "t")["rejected"] == len(times), "a record is neither stored nor rejected")


run(main)

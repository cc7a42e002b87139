#!/usr/bin/env python3
"""Until an upgrade is finished, a Protobuf record's repeated extension [7, 8] is stored as the empty list, where 0.3.0 stores nothing.

Promise: docs/guides/upgrading.md: records are read as before until `baton upgrade finish`, so that nodes of both releases make the same rows;
README, never silently wrong.
Cause: crates/decode/src/protobuf/mod.rs: by the earlier decoding, `split` skips an extension's entries, but `object` still goes through all of
`message.fields`, and writes a repeated field without entries as `[]`.
Right: the row of 0.3.0 before the upgrade is finished, and [7, 8] after it.
"""
from _input import *
from _upgrade import *

SCHEMA = """syntax = "proto2"; message R { optional Imp v = 1; } message Imp { optional int32 id = 1; extensions 100 to 199; }
extend Imp { repeated int32 deals = 100; }"""
RECORD = b"\x0a\x08\x08\x01\xa0\x06\x07\xa0\x06\x08"


def main():
    with OldCluster(V0_3, *QUICK, "--servers", "1", "--ingesters", "1") as c, Kafka(c, "t") as kafka:
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "n": {"type": "string", "from": "$kafka.key"}}
        columns |= {"v": "json", "deals": {"type": "long[]", "from": "$.v.deals"}}
        c.create("t", columns, source={"kafka": kafka.address, "format": "protobuf", "schema": SCHEMA})

        def stored(offset):
            kafka.send("t", [{"value": RECORD, "key": str(offset)}])
            need(until(lambda: [it["offsets"]["saved"] for it in status_of(c, "t")["partitions"]] == [offset + 1], 60), "the record was not saved")
            return c.rows(f"SELECT v, deals FROM t WHERE n = '{offset}'")

        before = stored(0)
        c.leave_unfinished()
        during = stored(1)
        c.upgrade()
        time.sleep(2)
        after = stored(2)
        need(before == [[{"id": 1}, None]] and after[0][1] == [7, 8], f"the controls gave {before} and {after}")
        promised(during in (before, after), f"one record gave {before} in 0.3.0, {during} during the upgrade, and {after} after it")


run(main)

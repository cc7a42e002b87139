#!/usr/bin/env python3
"""After one query with a parameter and a wrong name, pg8000's `rollback()` is not run and fails, and so does the sound query after it.

Promise: docs/reference/compatibility.md: a broker speaks PostgreSQL's protocol, and statements may be prepared.
Cause: `parse` in crates/api/src/postgres/session/mod.rs does not check the statement, so the error comes at `Describe`, and the statement
stays. pg8000 sends `Describe`, `Sync` and `Bind` together and reads up to `ReadyForQuery`. The `Bind` fails once more, the session skips
up to the next `Sync`, and the next statement gets that error instead of being run. This script sends what pg8000 1.31 does.
Right: as in PostgreSQL, the next statement runs, which it does if `Parse` reports the error.
"""
import socket
import struct

from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

SYNC, FLUSH = (b"S", b""), (b"H", b"")


class Driver:
    def __init__(self):
        self.link = socket.create_connection(("127.0.0.1", 5432), 60).makefile("rwb")
        start = struct.pack(">i", 3 << 16) + b"user\0ann\0database\0druid\0\0"
        need(self.turn((b"", start)) is None, "no session")

    def turn(self, *messages):
        """Sends them, reads up to `ReadyForQuery`, and returns any error."""
        self.link.write(b"".join(kind + struct.pack(">i", len(body) + 4) + body for kind, body in messages))
        self.link.flush()
        kind = error = None
        while kind != b"Z":
            kind, length = struct.unpack(">ci", self.link.read(5))
            body = self.link.read(length - 4)
            error = body.split(b"\0M")[1].split(b"\0")[0].decode() if kind == b"E" else error
        return error

    def execute(self, query, *values):
        bound = b"\0\0" + struct.pack(">hh", 0, len(values)) + b"".join(struct.pack(">i", len(it)) + it for it in values) + bytes(2)
        return (
            self.turn((b"P", b"\0" + query.encode() + bytes(3)), FLUSH, SYNC)
            or self.turn((b"D", b"S\0"), FLUSH, SYNC, (b"B", bound), FLUSH)
            or self.turn((b"E", bytes(5)), FLUSH, SYNC)
        )


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long"})
        c.load("t", [{"__time": "2026-01-01", "id": 1}])
        for check, failing in [(need, "SELECT id / $1 FROM t"), (promised, "SELECT nope FROM t WHERE id = $1")]:
            it = Driver()
            need(it.execute("BEGIN") is None and it.execute(failing, b"0"), f"{failing} did not fail")
            errors = [it.execute("ROLLBACK"), it.execute("SELECT id FROM t WHERE id = $1", b"1")]
            check(errors == [None, None], f"after {failing}, ROLLBACK and a sound query got {errors}")


run(main)

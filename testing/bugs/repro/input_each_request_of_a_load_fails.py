#!/usr/bin/env python3
r"""Whichever of a load's requests to S3 fails, the load stores the same rows or none.

Promise: docs/guides/loading.md: a load is all or nothing.
Right: no failure changes a value, lets an export be shaped again, or lets the files of a Delta table load.
"""
import itertools

from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, need, promised, run

ATTEMPTS = 4  # How often the client sends one request.


def fail_request(bucket: Bucket, number: int) -> list[tuple]:
    """Fails that request and its retries. Returns the list of all requests."""
    seen = []

    def before(request) -> bool:
        seen.append(asked := (request.command, request.path, request.headers.get("Range")))
        fails = seen[number:number + 1] == [asked] and seen[number:].count(asked) <= ATTEMPTS
        if fails:
            request.send_error(503, "SlowDown")
        return fails

    bucket.before = before
    return seen


def main() -> None:
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        bucket.put("marked/a.csv", b"__time,n,s\n2026-01-01 08:00:00,\\N,\\N\n")
        bucket.put("exported/a.json", lines([{"__time": "2026-01-01T00:00:00.000Z", "twice": 1}]))
        bucket.put("delta/part/a.json", lines([{"__time": "2026-01-01"}]))
        bucket.put("delta/_delta_log/0.json", b"{}")
        for folder, expected in [("marked", [[None, None]]), ("exported", []), ("delta/part", [])]:
            for number in itertools.count():
                table, seen = f"{folder[:5]}{number}", fail_request(bucket, number)
                c.create(table, {"n": "long", "s": "string", "twice": {"type": "long", "as": "twice * 2"}})
                done = c.cli("load", table, f"s3://baton/{folder}/", check=False)
                rows = c.rows(f"SELECT n, s FROM {table}")
                if len(seen) <= number:
                    need(rows == expected, f"without a failure, {folder} gives {rows}: {said(done)}")
                    break
                promised(rows == ([] if done.returncode else expected), f"{seen[number]} failed, and {folder} gives {rows}")


run(main)

#!/usr/bin/env python3
"""`baton load t 's3://b/exports/eu-**.ndjson'` silently drops the pattern, and loads every object in and below the folder.

Promise: docs/guides/loading.md: an address "can name an object or a folder, or have `*` within names". README: never silently wrong.
Cause: crates/storage/src/store/foreign.rs, `matching`: `Pattern::new(key).ok()` turns a pattern that the glob crate refuses, such as
gsutil's usual `**.ndjson` or one with a lone `[`, into no pattern. The folder before the first `*` is then listed, and all of it is wanted.
Right: only objects that match are loaded, or the address is refused.
"""
from harness import *

OBJECTS = ["eu-1.ndjson", "eu-2.ndjson", "us-1.ndjson", "eu-1.ndjson.bak", "backup/us-1.ndjson"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        s3 = c.spawn([TESTKIT, "s3", f"{c.dir}/s3"], stdout=subprocess.PIPE)
        c.env.update(json.loads(need(s3.stdout.readline(), "S3 did not start"))["env"])
        os.makedirs(f"{c.dir}/s3/baton/exports/backup")
        for name in OBJECTS:
            c.file(f"s3/baton/exports/{name}", json.dumps({"__time": now_ms(), "file": name}) + "\n")

        def loaded(table, pattern):
            c.create(table, {"file": "string"})
            c.cli("load", table, f"s3://baton/exports/{pattern}", check=False)
            return sorted(name for name, in c.rows(f"SELECT file FROM {table}"))

        need(loaded("control", "eu-*.ndjson") == OBJECTS[:2], "a plain pattern does not work")
        files = loaded("t", "eu-**.ndjson")
        promised(files in ([], OBJECTS[:2]), f"eu-**.ndjson loaded {files}")


run(main)

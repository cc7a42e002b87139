#!/usr/bin/env python3
"""psql silently cuts a string at a zero byte, so different keys show as one, since Baton sends what PostgreSQL's text format does not allow.

Promise: A6 of PROMISES.md: answers by PostgreSQL's protocol are complete, or are errors. compatibility.md lists psql as a client.
Cause: `Form::cell` in crates/api/src/postgres/values.rs sends a string's bytes as they are. The text format has no zero bytes, and PostgreSQL stores none,
so libpq's clients read up to the first. Baton stores them, from `\\u0000` in JSON or from a binary key of Kafka.
Right: an error, or a text that keeps the values apart.
"""
from _front import *


def main():
    psql = need(shutil.which("psql"), "psql is missing")
    with Cluster(*SMALL) as c:
        c.create("t", {"plain": "string", "key": "string"}, replicas=1)
        c.load("t", [{"__time": TODAY, "plain": f"user-{name}", "key": f"user\0{name}"} for name in ("ann", "bob")])

        def shown(column):
            done = subprocess.run([psql, "postgresql://anyone@127.0.0.1/druid", "-XAtc", f"SELECT DISTINCT {column} FROM t"], capture_output=True, text=True)
            return None if done.returncode else sorted(done.stdout.splitlines())

        need(shown("plain") == ["user-ann", "user-bob"], "psql does not work")
        need(len(c.rows("SELECT DISTINCT key FROM t")) == 2, "the keys were not stored")
        keys = shown("key")
        promised(keys is None or len(set(keys)) == 2, f"psql shows two different keys as {keys}")
        for value in ("ARRAY[key]", "TO_JSON_STRING(key)"):
            keys = shown(value)
            promised(len(set(keys or [])) == 2 or keys is None and value == "ARRAY[key]", f"psql shows {value} as {keys}")


run(main)

#!/usr/bin/env python3
"""Any asynchronous query puts every table's Kafka password under `results` in deep storage, for as long as it runs.

Promise: SECURITY.md names the catalog and its backups as the places of a table's credentials.
Cause: `save` in crates/api/src/http/takeover.rs stores the whole catalog, so that another broker can take the query over.
Right: the stored copy lacks the credentials.
"""
from contextlib import suppress
from pathlib import Path

from _durable import SMALL
from harness import Cluster, need, promised, run, until

PASSWORD = "qzjxkvwm-password"
CREDENTIALS = {"security.protocol": "sasl_plaintext", "sasl.mechanism": "PLAIN", "sasl.username": "u", "sasl.password": PASSWORD}
SLOW = "SELECT COUNT(*) FROM GENERATE_SERIES(1, 90000) x(a), GENERATE_SERIES(1, 90000) y(b) WHERE MD5(CAST(a * b AS VARCHAR)) < '01'"


def main():
    with Cluster(*SMALL) as c:

        def saved_query():
            for path in Path(c.dir, "c/deep/results").rglob("*"):
                with suppress(OSError):
                    if b"payments" in (content := path.read_bytes()):
                        return content

        c.create("payments", {"n": "long"})
        table = c.call("/v1/tables/payments")[1]
        table.update(name="payments_topic", source={"kafka": "127.0.0.1:1", "credentials": CREDENTIALS})
        need(c.call("/v1/tables", table)[0] == 200, "the table was not created")
        need(c.call("/v1/queries", {"query": SLOW})[0] == 202, "the query did not start")
        promised(PASSWORD.encode() not in need(until(saved_query), "the query was not saved"), "the saved query has the password")


run(main)

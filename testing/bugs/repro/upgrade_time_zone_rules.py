#!/usr/bin/env python3
"""Vancouver's days go by the rules of 2025b, which lack that its clocks stay at -07:00 from 2026 on.

Promise: docs/guides/upgrading.md, on the rules of time zones.
Cause: the library that had the rules was no longer updated.
Right: the old rules on every node until the upgrade is finished, and then the new ones. Nothing that was cached, summarised or
rolled up under the old rules answers for the new, and all of it stays readable.
"""
import re

from _life import QUICK, rolled_up, settled
from _upgrade import V0_3_1, OldCluster
from harness import BINARY, need, promised, run, until

# That is 23:30 on the 19th by the old rules, and 00:30 on the 20th by the new.
TIME = "2026-11-20T07:30:00Z"
EVENT = {"__time": TIME, "t": TIME, "z": "America/Vancouver", "written": "2026-11-20 00:30 America/Vancouver"}
COLUMNS = {"t": "timestamp", "z": "string"}
HOUR, HOUR_OF_T = "TIME_EXTRACT(__time, 'HOUR', 'America/Vancouver')", "TIME_EXTRACT(t, 'HOUR', z)"
UNCHANGED = "TIME_EXTRACT(t, 'HOUR', 'Europe/Berlin')"
SUMMARIES = [{"by": [key], "aggregates": ["COUNT(*)"]} for key in [HOUR, HOUR_OF_T, UNCHANGED]]
ROWS = 500


def main():
    with OldCluster(V0_3_1, "--servers", "2", "--ingesters", "1", "--summary-rows", "100", *QUICK, token="a" * 32) as c:

        def expect(query, right, **fields):
            reply = c.sql(query, **fields)[1]
            promised(reply.get("rows") == right, f"{query} gave {reply.get('rows', reply)}, not {right}")

        def expect_hour(hour):
            for table, key in [("raw", HOUR), ("raw", HOUR_OF_T), ("rolled", HOUR)]:
                expect(f"SELECT {key}, COUNT(*) FROM {table} GROUP BY 1", [[hour, ROWS]])
            expect("SELECT EXTRACT(HOUR FROM __time), COUNT(*) FROM rolled GROUP BY 1", [[hour, ROWS]], time_zone="America/Vancouver")
            expect(f"SELECT {UNCHANGED}, COUNT(*) FROM rolled GROUP BY 1", [[8, ROWS]])
            expect("SELECT COUNT(*) FROM raw", [[ROWS if hour == 0 else 0]], token=token)

        def ingest(number, hour, written):
            c.append("live", [EVENT | {"n": number}])
            query = f"SELECT h, written FROM live WHERE n = {number}"
            need(until(lambda: c.sql(query)[1].get("rows")), "the event was not ingested")
            c.load("live", [EVENT | {"n": number}])
            expect(query, [[hour, f"2026-11-20T{written}:00.000Z"]] * 2)

        c.create("raw", COLUMNS, summaries=SUMMARIES)
        c.create("rolled", COLUMNS, summaries=SUMMARIES, keep={"raw": "30d"})
        pattern = {"type": "timestamp", "format": "yyyy-MM-dd HH:mm ZZZ"}
        c.create("live", {"n": "long", "written": pattern, "h": {"type": "long", "as": HOUR}})
        for table in ["raw", "rolled"]:
            c.load(table, [EVENT] * ROWS)
        token = c.call("/v1/users", {"name": "night"})[1]["token"]
        c.cli("user", "grant", "night", "raw", "read", "--where", f"{HOUR} = 0")
        rolled_up(c, "rolled")
        for node in [None, *c.role("server"), *c.role("broker"), *c.role("ingester")]:
            c.switch(BINARY, [node] if node else [])
            expect_hour(23)
        c.upgrade(finish=False)
        ingest(1, 23, "08:30")
        expect_hour(23)
        named = c.call("/v1/status")[1].get("time_zone_rules")
        c.finish()
        expect_hour(0)
        ingest(2, 0, "07:30")
        need(settled(c, "raw"), "the summaries were not built again")
        expect_hour(0)
        named = [named, c.call("/v1/status")[1].get("time_zone_rules")]
        promised(named == ["2025b", "2026f"], f"the status named the rules {named}")

        reply = c.sql(f"SELECT {HOUR_OF_T}, COUNT(*) FROM rolled GROUP BY 1")[1]
        promised(reply.get("code") == "rows_gone", f"a key that only the old rules computed gave {reply}")
        quoted = re.search(r'read by: (SELECT [^;]*"z"[^;]*GROUP BY 1)', reply.get("message", ""))
        promised(quoted, f"the error quotes no query: {reply}")
        if quoted:
            expect(quoted[1], [[23, ROWS]])


run(main)

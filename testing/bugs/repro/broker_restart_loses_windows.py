#!/usr/bin/env python3
"""A rolling restart of brokers empties their caches, so every dashboard is opened again on the servers.

Promise: docs/concepts/caching.md: a broker that is stopped hands its windows to the others. docs/guides/erasure.md: no answer counts an erased row.
Cause: only a broker that had just started borrowed windows, and a broker that stopped took its own with it.
Right: whichever broker is asked next has the window or borrows it, and its answer lacks the rows that were erased meanwhile.
"""
import signal

from _access_kit import SMALL
from harness import Cluster, call, need, now_ms, promised, run, until

TENANTS, HOUR = 12, 3_600_000


def main():
    with Cluster(*SMALL, "--brokers", "3") as c:
        c.create("t", {"tenant": "long", "person": "long", "n": "long"}, replicas=1)
        rows = [{"__time": now_ms() - 2 * HOUR + n * 1_000, "tenant": n % TENANTS, "person": n % 7, "n": n} for n in range(6_000)]
        c.load("t", rows)
        brokers = c.role("broker")

        def refresh(broker, tenant):
            """Returns how much the cache supplied."""
            query = f"SELECT COUNT(*), SUM(n) FROM t WHERE tenant = {tenant}"
            status, reply = call(f"{broker['url']}/v1/sql", {"query": query})
            need(status == 200, f"a panel got {status} {reply}")
            own = [row["n"] for row in rows if row["tenant"] == tenant]
            promised(reply["rows"] == [[len(own), sum(own)]], f"{broker['name']} answers {reply['rows']} for tenant {tenant}")
            return call(f"{broker['url']}/v1/sql", {"query": f"SELECT cache FROM sys.queries WHERE query_id = '{reply['query_id']}'"})[1]["rows"][0][0]

        def stop(broker):
            c.signal(broker, signal.SIGTERM)
            need(until(lambda: not c.alive(broker), 60), "a broker did not stop")

        def start(broker):
            c.restart(broker)
            need(until(lambda: call(f"{broker['url']}/ready")[0] == 200, 60), "a broker did not come back")

        for tenant in [*range(TENANTS)] * 2:
            refresh(brokers[0], tenant)
        # No client asks during the restarts, so each window is handed on up to three times.
        for broker in brokers:
            stop(broker)
            start(broker)
        caches = [refresh(brokers[tenant % 3], tenant) for tenant in range(TENANTS)]
        promised("miss" not in caches, f"after a rolling restart, the panels' use of the cache was {caches}")

        stop(brokers[1])
        c.cli("table", "delete", "t", "--where", "person = 3", "--yes")
        rows[:] = [row for row in rows if row["person"] != 3]
        start(brokers[1])
        for tenant in range(TENANTS):
            for broker in brokers:
                refresh(broker, tenant)


run(main)

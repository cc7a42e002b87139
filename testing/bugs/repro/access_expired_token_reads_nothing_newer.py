#!/usr/bin/env python3
"""An export and an asynchronous query outlast their signed token, as promised, but the token reads nothing more through them.

Promise: AC20, docs/guides/signed-tokens.md: when a token expires, "its running queries go on".
Right: the export has no row from after the expiry, the kept result needs a new token, and `distrust` ends such an export.
"""
import json
import time
import urllib.request

from _access_kit import ADMIN, KEY, SMALL, grant, new_user, ok
from harness import Cluster, need, now_ms, promised, run, until

LIFE = 10
# Both exports wait for their client. The second has far more than the frames that a broker may have queued.
EXPORTS = [{"query": f"SELECT note, REPEAT('x', {length}) || n FROM events"} for length in (1_000, 20_000)]


def main():
    with Cluster(*SMALL, token=ADMIN) as cluster:
        cluster.create("events", {"n": "long", "note": "string"})
        cluster.load("events", [{"__time": now_ms() - n, "n": n, "note": "before"} for n in range(60_000)])
        new_user(cluster, "portal")
        grant(cluster, "portal", "events", ["read"])
        expires = int(time.time()) + LIFE
        token = KEY.token("portal", "ann", exp=expires)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        requests = [urllib.request.Request(f"{cluster.url}/v1/export", json.dumps(it).encode(), headers) for it in EXPORTS]
        first, second = map(urllib.request.urlopen, requests)
        result = "/v1/queries/{id}/result".format(**ok(cluster.call("/v1/queries", {"query": "SELECT 1"}, token), "a query"))
        need(until(lambda: cluster.sql("SELECT 1", token)[0] == 401, 60, 0.5), "the token did not expire")
        cluster.load("events", [{"__time": now_ms(), "n": 0, "note": "afterwards"}])

        promised(cluster.call(result, token=token)[0] == 401, "an expired token got a kept result")
        promised(until(lambda: cluster.call(result, token=KEY.token("portal", "ann"))[0] == 200), "a new token did not get the result")
        body = first.read()
        promised(b'"rows":60000' in body[-200:] and b"afterwards" not in body, f"the export ended with {body[-200:]!r}")
        cluster.cli("user", "distrust", "portal")
        end = second.read()[-300:]
        promised(b'"code"' in end, f"after `distrust`, the export ended with {end!r}")


run(main)

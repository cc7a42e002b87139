#!/usr/bin/env python3
"""After a restore, tokens of a key that its issuer has withdrawn are accepted again for 30 s, although the issuer can be reached.

No admin made that change, so step 5 of the restore has nothing to repeat.
Promise: AC19 and AC23 (docs/guides/signed-tokens.md): a key ends once a fetched set lacks it.
Cause: `keep_renewing` in crates/api/src/signed/renewal.rs sleeps before its first fetch, and the restored catalog has the old keys.
Right: a broker that starts fetches the keys at once.
"""
import http.server
import threading

from _access_kit import ADMIN, KEY, SMALL, Key, grant, new_user
from _durable import back_up, restore
from harness import Cluster, json, need, promised, run, until

PUBLISHED = [KEY.jwk]


class Issuer(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps({"keys": PUBLISHED}).encode())


def main():
    issuer = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Issuer)
    threading.Thread(target=issuer.serve_forever, daemon=True).start()
    with Cluster(*SMALL, token=ADMIN) as c:
        status = lambda key: c.sql("SELECT COUNT(*) FROM t", key.token("portal", "ann"))[0]
        c.create("t", {"n": "long"})
        new_user(c, "portal", f"http://127.0.0.1:{issuer.server_port}/")
        grant(c, "portal", "t", ["read"])
        need(status(KEY) == 200, "the first key does not work")
        back_up(c)
        PUBLISHED[:] = [Key(7).jwk]
        need(until(lambda: status(Key(7)) == 200 and status(KEY) == 401), "the key was not replaced")
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: c.call("/v1/status")[0] == 200 and c.sql("SELECT COUNT(*) FROM t")[0] == 200, 60), "the cluster did not start")
        promised(until(lambda: status(KEY) == 401, 10, 0.5), "10 s after the restored cluster began to answer, the withdrawn key still works")


run(main)

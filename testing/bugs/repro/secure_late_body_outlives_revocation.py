#!/usr/bin/env python3
"""A change whose headers arrive before a revocation takes effect after it, when its body comes.

Promise: P9, SECURITY.md, "Rights on a table end when it is dropped or they are revoked".
Cause: rights were checked only when the headers came. A body may take 20 s, and a second more for each 256 KiB.
Right: such a request gets 401 or 403, and changes nothing. One whose user has only gained rights meanwhile goes through.
"""
import http.client
from _secure import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", token=ADMIN) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": n} for n in range(10)])
        grant = lambda name, table, *rights: c.call(f"/v1/users/{name}/grants", {"table": table, "rights": rights})

        def late(name, table, right, path, body, meanwhile):
            """The status of a new user's request, between whose headers and body an admin does something."""
            link, body = http.client.HTTPConnection("127.0.0.1", 8888, timeout=60), json.dumps(body).encode()
            link.request("POST", path, None, {"Authorization": f"Bearer {user(c, name, table, [right])}", "Content-Length": len(body)})
            time.sleep(1)
            need(meanwhile(name)[0] == 200, f"changing the rights of {name} failed")
            link.send(body)
            return link.getresponse().status

        deletion, event = {"where": "n = 1"}, {"__time": now_ms(), "n": 10}
        cases = {
            "a deletion": ("t", "admin", "/v1/tables/t/delete", deletion, lambda name: grant(name, "t", "write")),
            "an append": ("t", "write", "/v1/tables/t/events", event, lambda name: grant(name, "t", "read")),
            "a load": ("t", "write", "/v1/tables/t/loads", {}, lambda name: c.call(f"/v1/users/{name}/token", {})),
            "a new user": ("*", "admin", "/v1/users", {"name": "heir"}, lambda name: c.call(f"/v1/users/{name}", method="DELETE")),
        }
        for number, (what, case) in enumerate(cases.items()):
            status = late(f"user{number}", *case)
            promised(status in (401, 403), f"{what} got {status}, though its body came after the revocation")
        promised(c.rows("SELECT COUNT(*), SUM(n) FROM t") == [[10, 45]], "the table's rows have changed")
        status = late("promoted", "t", "write", "/v1/tables/t/events", event, lambda name: grant(name, "t", "admin"))
        promised(status == 200, f"an append got {status}, though its user has only gained rights")


run(main)

#!/usr/bin/env python3
"""Without a token, an unknown path gets a 404, and a wrong method a 405.

Promise: SECURITY.md: without a token, all but the health checks and the console's files gets a 401.
Right: 401 without a valid token, and 404 or 405 with one.
"""
from harness import Cluster, call, need, promised, run


def main():
    with Cluster("--servers", "1", "--ingesters", "1", token="the-admins-token-0123456789abcdef") as c:
        need(call(c.url + "/health")[0] == 200, "the health check needs a token")
        for path, status in ("/v1/nothing", 404), ("/nothing", 404), ("/v1/sql", 405):
            need(c.call(path)[0] == status, f"an admin gets {c.call(path)} for {path}")
            for headers in {}, {"Authorization": "Bearer wrong"}:
                reply = call(c.url + path, headers=headers)
                promised(reply[0] == 401, f"{path} with {headers} gives {reply}")


run(main)

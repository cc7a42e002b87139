#!/usr/bin/env python3
"""`baton user limit --cores NaN` says "done", and removes the user's limit.

Promise: `baton user limit --help`: only a limit that is not given is removed.
Right: the command is refused, and the limit stays.
"""
from harness import Cluster, need, promised, run


def main():
    with Cluster("--servers", "1", "--ingesters", "1", token="the-admins-token-0123456789abcdef") as c:
        c.cli("user", "create", "ann")
        for option in "--cores", "--total-cores":
            c.cli("user", "limit", "ann", option, "0.25")
            need("0.25" in c.cli("user", "list").stdout, "the limit was not set")
            for value in "NaN", "inf", "1e999":
                done = c.cli("user", "limit", "ann", option, value, check=False)
                promised(done.returncode and "0.25" in c.cli("user", "list").stdout, f"{option} {value} was taken")


run(main)

#!/usr/bin/env python3
"""A user whose granted table was dropped becomes no admin by `baton user grant USER '*' admin`, which says only "done".

Promise: SECURITY.md: a user whose only grant is `admin` on `*` is an admin of the cluster.
Cause: a drop leaves an empty entry, so that rights never widen by accident, and nothing told of it.
Right: the command names the entry and the step that removes it, and that step makes the user an admin.
"""
from _access_kit import ADMIN, SMALL
from _secure import user
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL, token=ADMIN) as cluster:
        cluster.create("visits", {"n": "long"})
        token = user(cluster, "ann", "visits", ["read"])
        need(cluster.sql("DROP TABLE visits")[0] == 200, "the table was not dropped")
        done = cluster.cli("user", "grant", "ann", "*", "admin")
        said = done.stdout + done.stderr
        promised("visits" in said and "--inherit" in said, f"the grant said only {said!r}")
        cluster.cli("user", "revoke", "ann", "visits", "--inherit")
        promised(cluster.call("/v1/users", token=token)[0] == 200, "the step that it named made the user no admin")


run(main)

#!/usr/bin/env python3
"""One reader's idle PostgreSQL sessions take all of a broker's, so nobody else can log in, even after that user has been dropped.

Promise: docs/guides/sharing.md: a tenant who asks too much is refused alone. SECURITY.md: a dropped user has no rights.
Cause: a session is never closed for a new connection, sessions had no owner, and an idle one never looked at its token again.
Right: the user is refused before the broker is full, and its sessions end once it is dropped.
"""
import socket

from _access_kit import ADMIN, SMALL
from _secure import pg_connect, pg_read, pg_send, user
from harness import CannotTell, Cluster, need, promised, run


def connect(token):
    """A session, or None if the login is refused or gets no answer."""
    try:
        return pg_connect(token)
    except (CannotTell, TimeoutError):
        return None


def is_closed(link):
    try:
        return [kind for kind, _ in pg_read(link)] == [b"E"]
    except TimeoutError:
        return False


def main():
    with Cluster(*SMALL, token=ADMIN) as cluster:
        cluster.create("events", {"n": "long"})
        greedy, other = (user(cluster, name, "events", ["read"]) for name in ("greedy", "other"))
        socket.setdefaulttimeout(60)
        sessions = list(iter(lambda: connect(greedy), None))
        need(len(sessions) > 500, f"the user got only {len(sessions)} sessions")
        beside = connect(other)
        promised(beside, f"beside one user's {len(sessions)} idle sessions, another cannot log in")
        if not beside:
            return

        cluster.cli("user", "drop", "greedy")
        promised(all(map(is_closed, sessions)), "a dropped user keeps its sessions")
        pg_send(beside, b"Q", b"SELECT COUNT(*) FROM events\0")
        promised(b"D" in dict(pg_read(beside)), "the other user's idle session has ended too")


run(main)

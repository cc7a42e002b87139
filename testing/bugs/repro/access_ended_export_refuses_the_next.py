"""A user with `--queries 1` who runs exports one after another, each read to its end, gets 429s that say that one is running. 0.4.0 ran them.

Promise: BD12 (docs/guides/sharing.md): `--queries` limits running and waiting queries.
Cause: `export` in crates/api/src/http/export.rs ends the reply while it commits `QueryOp::Forget`, and `require_room_for_query` in
crates/catalog/src/long_query.rs now counts that record against the user's limit. An INSERT's or a cursor's successor is not refused.
Right: each export is answered.
"""
from _access_kit import ADMIN, SMALL, grant, new_user, ok
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL, token=ADMIN) as c:
        c.create("events", {})
        token = new_user(c, "reports")
        grant(c, "reports", "events", ["read"])

        def refusals():
            replies = [c.call("/v1/export", {"query": "SELECT * FROM events"}, token) for _ in range(20)]
            return [reply for reply in replies if reply[0] != 200]

        need(not refusals(), "exports are refused without a limit")
        ok(c.call("/v1/users/reports/limits", {"queries": 1}), "a limit")
        refused = refusals()
        promised(not refused, f"{len(refused)} of 20 exports in a row were refused: {refused[:1]}")


run(main)

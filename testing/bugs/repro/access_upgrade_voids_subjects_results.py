"""An upgrade from 0.4.0 takes away the kept results of all signed tokens' subjects, with a 403, although no right has changed.

Promise: LQ5 (docs/guides/long-queries.md): any broker gives a result "to its owner while that user's rights are unchanged". UP1.
Cause: `rights_tag` in crates/api/src/access.rs now hashes a subject's user without its token, whatever the format, so it differs from the
tag in the query's record. While brokers of both releases run, they disagree about each subject's tag.
Right: the subject gets its result before and after the finish, as the user's own token does.
"""
from _access_kit import ADMIN, KEY, SMALL, grant, new_user, ok
from _upgrade import V0_4, OldCluster
from harness import need, promised, run, until


def main():
    with OldCluster(V0_4, *SMALL, token=ADMIN) as c:
        c.create("events", {})
        tokens = [new_user(c, "portal"), KEY.token("portal", "ann")]
        grant(c, "portal", "events", ["read"])
        ids = {token: ok(c.call("/v1/queries", {"query": "SELECT COUNT(*) FROM events"}, token), "a query")["id"] for token in tokens}
        results = lambda: [c.call(f"/v1/queries/{id}/result", token=token) for token, id in ids.items()]
        need(until(lambda: all(status == 200 for status, _ in results())), "0.4.0 gives no results")
        for when, step in [("before", lambda: c.upgrade(finish=False)), ("after", c.finish)]:
            step()
            own, subjects = results()
            need(own[0] == 200, f"the control: the user's own token got {own}")
            promised(subjects[0] == 200, f"{when} the finish, the subject got {subjects}")


run(main)

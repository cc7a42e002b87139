#!/usr/bin/env python3
"""Views that 0.4.0 stored and answered rightly fail for all their readers as soon as the broker is upgraded.

Their texts have a `JOIN` without `ON`, `GROUP BY ALL` with a label, `a | b & c`, or the alias `paste`. Nothing warns of that.
Promise: UP5 and UP7 (docs/guides/upgrading.md): no query fails in an upgrade, and answers stay but for the changes that the changelog lists.
Cause: a view is kept as text, so the new refusals of crates/sql/src/parse/syntax.rs apply to it.
Right: the stored views answer as before.
"""
from _upgrade import V0_4, OldCluster
from harness import need, promised, run

VIEWS = {
    "control": "SELECT COUNT(*) AS n FROM t a JOIN t b ON a.id = b.id",
    "joined": "SELECT COUNT(*) AS n FROM t a JOIN t b WHERE a.id = b.id",
    "labelled": "SELECT 'total' AS label, COUNT(*) AS n FROM t GROUP BY ALL",
    "masked": "SELECT MAX(id | 2 & 2) - 1 AS n FROM t",
    "pastes": "SELECT COUNT(paste.id) AS n FROM t paste",
}


def main():
    with OldCluster(V0_4, "--threads", "2", "--memory", "1GiB") as c:
        c.create("t", {"id": "long"})
        c.load("t", [{"__time": "2024-01-01T00:00:00Z", "id": id} for id in (1, 2)], "--holds", "events")
        for name, text in VIEWS.items():
            c.rows(f"CREATE VIEW {name} AS {text}")
            need(c.rows(f"SELECT n FROM {name}") == [[2]], f"0.4.0 has another answer for {name}")
        c.upgrade()
        need(c.rows("SELECT n FROM control") == [[2]], "the control has changed")
        for name in VIEWS:
            status, reply = c.sql(f"SELECT n FROM {name}")
            promised(status == 200 and reply["rows"] == [[2]], f"after the upgrade, the view {name} got {status} {reply}")


run(main)

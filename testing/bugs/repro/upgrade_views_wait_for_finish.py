#!/usr/bin/env python3
"""Checks views and SQL's tables across an upgrade from 0.3.1, and across a backup and its restore.

Promise: docs/reference/statements.md, all changes but `INSERT` need `baton upgrade finish`; docs/guides/upgrading.md, until
then the cluster can go back; docs/guides/catalog.md, a restore gives the catalog of its backup.
"""
from _durable import SMALL, back_up, count, restore
from _upgrade import V0_3_1, OldCluster, released
from harness import BINARY, need, now_ms, promised, run, until

CHANGES = ["CREATE TABLE made AS SELECT * FROM t", "ALTER TABLE made RENAME TO renamed", "CREATE VIEW v AS SELECT n FROM renamed"]


def main():
    with OldCluster(V0_3_1, *SMALL, "--snapshot-every", "10") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        c.upgrade(finish=False)
        for sql in [CHANGES[0], "CREATE VIEW v AS SELECT n FROM t", "DROP TABLE t", "ALTER TABLE t RENAME TO u"]:
            promised("upgrade finish" in str(reply := c.sql(sql)), f"during an upgrade, {sql} got {reply}")
        c.rows("INSERT INTO t SELECT * FROM t")
        c.switch(released(V0_3_1))
        promised(until(lambda: count(c) == 2), "the earlier release lacks an inserted row")
        c.switch(BINARY)
        c.finish()
        for sql in CHANGES + ["CREATE OR REPLACE VIEW before_a_snapshot AS SELECT 1"] * 20:
            c.rows(sql)
        back_up(c)
        c.rows("DROP TABLE renamed CASCADE")
        need(restore(c).returncode == 0, "the backup cannot be restored")
        promised(until(lambda: count(c, "v") == 2), f"the restored view gives {c.sql('SELECT * FROM v')}")


run(main)

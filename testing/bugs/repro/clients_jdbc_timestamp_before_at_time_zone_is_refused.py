"""JDBC's `setTimestamp` for `?::timestamp AT TIME ZONE 'Asia/Tokyo'` is refused unless the JVM is in UTC. 0.4.0 and PostgreSQL answer.

The driver always adds its offset to the text, so the user cannot leave it out, and the advised `TIMESTAMPTZ` has another meaning.
Promise: docs/reference/sql.md, "Local times", which advises this form for a bound; and what 0.4.0 answered is still answered.
Cause: the parameter is now a `timestamp`. `instant` in crates/api/src/postgres/arguments.rs keeps its text with the offset, which `written_clock`
in crates/sql/src/functions/time.rs refuses.
Right: the clock's reading is taken for Tokyo's.
"""
from _drivers_kit import ONE_OF_EACH, by_jdbc, run_with_jdbc
from harness import Cluster, need, promised

ASK = """
    java.util.TimeZone.setDefault(java.util.TimeZone.getTimeZone(arguments[0]));
    session = java.sql.DriverManager.getConnection("jdbc:postgresql://127.0.0.1/druid?user=ann");
    var query = session.prepareStatement("SELECT COUNT(*) FROM t WHERE __time >= ?::timestamp AT TIME ZONE 'Asia/Tokyo'");
    query.setTimestamp(1, java.sql.Timestamp.valueOf("2026-02-01 00:00:00"));
    var rows = query.executeQuery();
    rows.next();
    System.out.print(rows.getLong(1));
"""


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": it} for it in ("2026-01-31T14:59:00Z", "2026-01-31T15:00:00Z")])
        done = by_jdbc(c, ASK, "UTC")
        need(done.stdout == "1", f"the control in UTC gave {done.stdout} {done.stderr[:200]}")
        done = by_jdbc(c, ASK, "Europe/Berlin")
        promised(done.stdout == "1", f"a JVM in Berlin got {done.stdout} {done.stderr[:200]}")


run_with_jdbc(main)

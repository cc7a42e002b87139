# A NATURAL JOIN went by an added time

**How it showed.** A `NATURAL JOIN` of events with a table that `CREATE TABLE AS` had made without a time had no rows.

**Found by** an independent test of SQL.

**Cause.** That table gets a constant `__time`, which both sides then have.

**Fix.** It is refused if only one side's `__time` is declared as a constant. [The rule](../literals.md) has the reasons.

**Test.** The script of this name.

**Cost.** None so far.

# A timestamp parameter goes the other way before AT TIME ZONE

**How it showed.** `$1 AT TIME ZONE z` takes a `timestamp` in whole milliseconds for an instant, unlike its literal and PostgreSQL.

**Found by** an independent test of SQL.

**Cause.** The operand is a local time only if `TIMESTAMP` is written in it. The parameter's declared type does not count.

**Fix.** In a query that converts zones, a `timestamp` parameter is given to the planner as its text, and so is its literal. [The rule](../literals.md) has the reasons.

**Test.** The script of this name.

**Cost.** None so far.

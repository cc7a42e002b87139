# Latest takes other time above a joined subquery

**How it showed.** `LATEST(cost)` still goes by the users' time if the join is in a `WITH` query of its own.

**Found by** an independent check of the fixes.

**Cause.** By reading: `refuse_hidden_time` in crates/sql/src/resolve/implied_time.rs compares the names of relations, and above the alias both have the same.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

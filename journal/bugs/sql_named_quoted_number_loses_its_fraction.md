# A named number in quotes loses its fraction

**How it showed.** `id * v` multiplies a long by 2 if a subquery names the string `'2.5'` as `v`.

**Found by** an independent test of SQL.

**Cause.** Probably `keep_fraction` in `sql/src/typing/literals.rs`, which does not see what a subquery's column holds, so that it is read as a stored string is.

**Fix.** It is refused. [The rule](../literals.md) has the reasons.

**Test.** The case of this name.

**Cost.** None so far.

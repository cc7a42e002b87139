# A product of a named JSON_VALUE is divided as a long

**How it showed.** `100 * a / n` is 42 if a subquery names the `JSON_VALUE`, and 42.857 otherwise.

**Found by** an independent check of the fixes.

**Cause.** The remainder is checked only where the column itself is the operand.

**Fix.** The typing pass follows such a long through arithmetic, choices, sums and subqueries, to [its quotients](sql_rounded_quotient_of_named_json_is_refused.md).

**Test.** The script of this name.

**Cost.** A query that relied on the truncation needs `RETURNING BIGINT`.

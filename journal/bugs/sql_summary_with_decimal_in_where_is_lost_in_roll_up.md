# A summary with a DECIMAL in its condition was lost in the roll-up

**How it showed.** With `CAST(p AS DECIMAL(10, 2))` in its `where` and in a sum, a summary answered nothing for rolled-up days. No release had this.

**Found by** an independent test of [another fix](sql_decimal_takes_what_does_not_fit.md).

**Cause.** The condition was compiled without the check of the precision, and the other parts with it. A query had all functions of 0.4.1 or none,
so no plan matched.

**Fix.** Such a summary checks none of its decimals. A query that misses rolled-up days is planned that way too, before it is with the meanings of 0.4.0.
Casts above the aggregate keep their check.

**Test.** The script of this name.

**Cost.** One more plan for a query that misses rolled-up days. Such a summary counts a number that does not fit, where raw rows give an error.

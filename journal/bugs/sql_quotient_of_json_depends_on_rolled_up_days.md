# A quotient of JSON depended on rolled-up days

**How it showed.** It was truncated for all days if the query covered one that 0.4.0 had rolled up. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** It went by the switch for unusual values, which is off for such a query.

**Fix.** It goes by the format alone, so such days give `rows_gone`.

**Test.** The script of this name.

**Cost.** None.

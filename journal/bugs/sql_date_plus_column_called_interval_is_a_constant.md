# A date plus a column called interval is a constant

**How it showed.** `CAST(t AS DATE) + interval - 1` subtracts a second, beside a column called `interval`.

**Found by** an independent test of the repairs at 54c2718a. 0.4.0 has it too.

**Cause.** After a sum, the form is taken for an interval, since only that suits a timestamp. But a date suits both readings.

**Fix.** `INTERVAL -1` without a unit is refused beside such a column, wherever it stands. [The rule](../literals.md) has the reasons.

**Test.** The script of this name.

**Cost.** None so far.

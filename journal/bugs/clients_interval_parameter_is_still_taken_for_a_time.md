# An interval parameter was taken for a time

**How it showed.** `NOW() + $1` was refused as a sum of two timestamps.

**Found by** an independent test of the fixes for clients.

**Cause.** DataFusion gives a parameter the type of the other operand.

**Fix.** `typing/dates.rs` makes it an interval first.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Such a query is described twice. Not measured.

# A DECIMAL took what does not fit

**How it showed.** `TRY_CAST` and `CAST` to `DECIMAL(10, 2)` let a number of twelve digits through.

**Found by** a later independent test of the clients and connectors.

**Cause.** The sizes became only a rounding.

**Fix.** From `upgrade finish` on, a check follows the rounding. `JSON_VALUE ... RETURNING DECIMAL` gives null. The conditions of summaries, deletions
and grants must not fail, so a `CAST` only rounds there. Stored formulas and the days that 0.4.0 has rolled up keep their meaning.

With over 15 digits of precision the bound itself passes, since the greatest number that fits has the same double.

**Test.** The script of this name, `cases/functions.txt` and `cases/nested.txt`.

**Cost.** One call for each value. Summaries with such a cast are built again, and one whose condition has it serves only rolled-up days.

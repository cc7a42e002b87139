# Chained comparisons selected other rows

**How it showed.** A deletion where `1 < n < 5` or `a = 1 && b = 2` succeeded and deleted other rows than were meant.

**Found by** the search for bugs at 665e1bf.

**Cause.** A boolean may be compared with a number, and `&&` took any value for an array of one.

**Fix.** A comparison of an unbracketed comparison is refused. `&&` needs an array, and `||` takes no boolean.

**Test.** `testing/bugs/repro/front_conditions_with_ampersands_or_chains.py` and `crates/sql/tests/sql/cases/syntax.txt`.

**Cost.** Those refusals. Stored conditions keep their meaning.

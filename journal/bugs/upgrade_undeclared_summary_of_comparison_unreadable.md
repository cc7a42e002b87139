# A kept summary that compares a string with a long could not be read after an upgrade

**How it showed.** Days that were rolled up by `s = 1`, by a summary that tuning chose or that had left the table file, gave `rows_gone`
once the upgrade was finished.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Such a comparison now calls a function that keeps all digits. The text that was written for the stored definition did not compile
back to it, so the two were never paired.

**Fix.** For such a summary each of those calls is paired with its successor, without a text.

**Test.** `only_the_expressions_of_an_earlier_summary_get_their_earlier_meaning` in `crates/sql/tests/sql/engine.rs`.

**Cost.** A comparison of a string with a *column* of longs has further tests now, so there it still gets `rows_gone`, unless the query
writes the stored expression.

# Rarer forms of SQL were answered wrongly

**How it showed.** `COUNT(t.*)`, `LATEST ... IGNORE NULLS`, some comparisons of tuples and of fine times, `TO_TIMESTAMP(1.005)`, `$11`, a
sigma in `ICONTAINS_STRING`, `LOG`, the default of `LAG`, and Druid's `DATE` parameters.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each is named in the script.

**Fix.** The list of syntax refuses the stars. Tuples that are not written out are refused. `BETWEEN`, `IN` and `CASE` become plain
comparisons where their operands need it. `$11`, the sigma and `LOG` with a base have new functions, since released ones must not change.
Windows are no longer run backwards.

**Test.** `testing/bugs/repro/sql_small_wrong_answers.py` and `crates/sql/tests/sql/cases/comparisons.txt` and
`crates/sql/tests/sql/cases/syntax.txt`.

**Cost.** Until an upgrade is finished, the broker computes the three new functions.

# A summary by a pattern did not answer its negation

**How it showed.** With the key `agent ~* 'bot|crawl|spider|slurp|curl'`, rolled-up days gave `rows_gone` for `!~*`.

**Found by** a tester of the fix for [sql_new_summary_with_pattern_is_refused](sql_new_summary_with_pattern_is_refused.md), which had caused it.

**Cause.** The key had become a choice over `LIKE`s. Such a key answers its own condition and a `GROUP BY`, and a call answers any condition on it.

**Fix.** A pattern becomes `LIKE`s only where it did in 0.3.0: with up to four texts to search for, or with whole strings alone.

**Test.** `testing/bugs/repro/sql_summary_by_pattern_misses_its_negation.py`.

**Cost.** A key with such a pattern answers what a key with `LIKE` does, and so not its negation, as in 0.3.0. Group by the key instead.

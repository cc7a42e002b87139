# `~`, `NOTNULL` and casts to arrays differed silently from PostgreSQL's

**How it showed.** `s ~ 'ERROR.*timeout'` missed a match across a line break, and `SELECT n NOTNULL` gave `n`. A cast to `BIGINT ARRAY` made null
of a word, and one to `DECIMAL(10, 2) ARRAY` did not round.

**Found by** a tester of the grammar.

**Cause.** The pattern lacked the flag `s`, the parser took the word for an alias, and every cast to an array was a `TRY_CAST` without sizes.

**Fix.** The operators set the flag, and `grammar.rs` reads `ISNULL` and `NOTNULL`. A `CAST` calls the new function `array_cast`, which fails. With a size,
each element that is written out is cast by itself, and any other array is refused.

**Test.** `testing/bugs/repro/sql_small_differences_from_postgres.py` and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** As aliases, the two words need `AS`. Until an upgrade is finished, the broker computes a `CAST` to an array that can fail, and a table file
cannot have a new one. Stored expressions call `array_convert`, and so keep their meaning.

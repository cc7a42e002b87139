# A number from JSON lost its fraction after a subquery

**How it showed.** With `price` named in a `WITH`, `SUM(price * quantity)` was 57 for 134.97, and `paid = 1` missed `true`.

**Found by** a tester of SQL's grammar.

**Cause.** Only a call directly under an operator was known to be JSON. Any other was a plain string, which is cut to a long beside a long.

**Fix.** `sql/src/typing/nested/json_text.rs` follows a string back to its call. Comparisons and casts then read it as they read the call. Arithmetic has its
type by then, so beside a long it fails on a fraction, and whole numbers keep all their digits.

**Test.** The script, and `crates/sql/tests/sql/cases/nested.txt`.

**Cost.** A new error, which `RETURNING DOUBLE` avoids, and more work for each row in such arithmetic. Summaries of earlier releases keep their meaning.

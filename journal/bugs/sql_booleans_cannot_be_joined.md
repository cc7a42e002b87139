# Forms that had worked were refused

**How it showed.** `'won: ' || won`, PostgreSQL's `~~` for `LIKE`, and `ARRAY_AGG(x, 10 * 1024)` were refused, the first also in table
files.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The list of syntax, and the guard against `||` for `OR`, were too narrow.

**Fix.** `||` joins a boolean to a string, except directly inside a comparison, where it would stand for `OR`. The other two are allowed.

**Test.** `crates/sql/tests/sql/cases/syntax.txt`.

**Cost.** None.

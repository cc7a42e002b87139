# Small wrong answers of native queries and of PostgreSQL's route

**How it showed.** A native `having` found that the dimension 10 is not greater than 9. A `bound` from 1 on a boolean kept false, and `equals` 1.0 matched nothing.
`= ANY(...)` inside a `$$` string was rewritten. `ROLLBACK WORK TO SAVEPOINT` ended the transaction, and so lost the zone of a `SET LOCAL`.

**Found by** a tester of the clients and of loads.

**Cause.** The first two compared text. The route's tokens knew no dollar quotes, and only one spelling of a rollback to a savepoint.

**Fix.** Those tests of `having` are numeric, and a boolean is compared as one, with the values that a boolean column takes. The tokens know dollar quotes, and
all three spellings are known. `AND CHAIN`, which was skipped, is refused.

**Test.** The script, and `statements_end_only_at_semicolons_outside_quotes_and_comments`.

**Cost.** A `bound` on a boolean with a value that is none is refused.

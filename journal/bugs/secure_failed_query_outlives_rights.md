# The error of an asynchronous query outlived its user's rights

**How it showed.** After a revocation, both `GET` routes still gave an error that quoted a value of the table.

**Found by** a tester of rare uses.

**Cause.** Only a result was checked against the rights that the query began with.

**Fix.** An error is checked as a result is. After a change of rights the query shows as failed with `forbidden`.

**Test.** The script.

**Cost.** None.

# A late error swallowed the next statement

**How it showed.** After a query with a wrong name, pg8000's `rollback()` failed, and so did the next query.

**Found by** an independent test of the clients and connectors.

**Cause.** `Parse` checked nothing. The driver sends `Bind` before it reads the error of `Describe`, and the second error met its next statement.

**Fix.** A `Sync` right after a `Parse` checks the statement if its `Bind` would have to. Checking at every `Parse` was turned down, since most drivers would
then plan twice.

**Test.** The script of this name.

**Cost.** One more description for a statement with untyped parameters that is prepared by itself.

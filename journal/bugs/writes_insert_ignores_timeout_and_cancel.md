# An INSERT ignored its timeout and its cancellation

**How it showed.** While a server was paused, it ran for 15 s after both, and stored its row.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Both reached only the statement's query.

**Fix.** `Statement::run` has one deadline and one `Cancellation` for all its steps, and a session keeps a cancellation until its next
`Sync`. A statement that is stopped in its last commit aborts its load, and reports which of the two the catalog took. If it cannot learn
that in 3 s, the outcome is unknown (state 08007).

**Test.** The script of this name.

**Cost.** Not measured.

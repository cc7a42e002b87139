# A reader was shown the literals of others' queries

**How it showed.** `sys.tuning` gave a user who may only read the condition of a query that an admin had often asked.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The definitions of summaries that tuning chose or dropped were shown to every reader of the whole table.

**Fix.** Only the cluster's admins are shown them: see [the same bug in an error](secure_rows_gone_names_others.md).

**Test.** The script.

**Cost.** Other users see `(hidden)` for a chosen summary with a constant, and for every dropped one.

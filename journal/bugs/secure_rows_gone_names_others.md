# A summary that tuning chose showed one user what others had asked

**How it showed.** The error `rows_gone` listed a summary with another tenant's name and constants.

**Found by** the search for bugs at 665e1bf.

**Cause.** Tuning makes summaries of users' scans. Their definitions were shown as if the table file had declared them, also in
`sys.tuning`, `sys.query_log` and `EXPLAIN`. And whether such a summary answered a rolled-up day confirmed a guess at its constants,
which may be the table's commonest values.

**Fix.** `rows_gone` names only declared summaries. The others show a chosen summary with a condition or a constant only to the cluster's
admins (`Table::is_confidential`). Under a row filter, a chosen summary answers only if it has no constants but the row filter's, or covers
only that user's rows and lists no busy keys (`Summary::is_revealing_to`), and tuning proposes accordingly.

**Test.** The script, and `types/tests/secrets.rs`.

**Cost.** Users with a row filter get fewer summaries from tuning: none that tenants share has a condition, or a key or an aggregate with a constant.
If a rolled-up day keeps only such a summary for their query, they now get `rows_gone`. Declared summaries serve everyone. A table's admin
still sees what tuning chose, through its advice.

# A slow query left an erased value in its broker's log

**How it showed.** A query that named a person took over 2 s. After her erasure, the broker's log still had her address.

**Found by** a tester who searched all files for erased bytes.

**Cause.** The line for a slow query had its whole text.

**Fix.** It has `?` for each string and number, and no comments. `sys.queries` still has the whole text under the logged id.

**Test.** `testing/bugs/repro/life_slow_query_logs_erased_value.py`, and `a_logged_text_has_no_values`.

**Cost.** A slow query cannot be run again from the log alone, and a native one shows only its id and times.

# A slow query's line in the log keeps its quoted aliases (open)

**How it showed.** A slow query had `AS "ann@example.com"`. After her erasure, the broker's log still had her address.

**Found by** the author of the fix for [life_slow_query_logs_erased_value](life_slow_query_logs_erased_value.md).

**Cause.** The logged text has `?` for strings and numbers, but keeps all names.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/life_slow_query_logs_quoted_alias.py`, which is expected to fail.

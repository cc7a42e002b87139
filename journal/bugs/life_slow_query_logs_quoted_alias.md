# A slow query's line in the log keeps its quoted aliases

**How it showed.** A slow query had `AS "ann@example.com"`. After her erasure, the broker's log still had her address.

**Found by** the author of the fix for [life_slow_query_logs_erased_value](life_slow_query_logs_erased_value.md).

**Cause.** The logged text has `?` for strings and numbers, but keeps all names.

**Fix.** It keeps only keywords, functions, and the names of the query's tables and their columns. Every other name is `?`, with or without quotes.

**Test.** The script, and `a_logged_text_has_no_values`.

**Cost.** The line no longer shows aliases, or the names of system tables. An alias that is a keyword or a column's name, or that has a list of columns
and no quotes, still shows.

# An export that had ended got the next one refused

**How it showed.** With `--queries 1`, 19 of 20 exports in a row got a 429. No release has this bug.

**Found by** an independent test of the fixes for access and sharing.

**Cause.** [Limits now count long queries](access_long_queries_ignore_query_limits.md), and a query's record outlasts its last row by a commit.

**Fix.** Before a broker refuses, it waits up to 2 s if the user has a record whose query is not running there. That also covers closed cursors and
clients that have left, which committing before the last row would not.

**Test.** The script of this name.

**Cost.** A refusal for queries on other brokers takes 2 s.

# A backslash escaped on Druid's route

**How it showed.** `path LIKE 'C:\%'` found nothing where Druid finds the rows.

**Found by** the search for bugs at 665e1bf.

**Cause.** One dialect served all routes, and its default escape was PostgreSQL's.

**Fix.** Druid's route has a `Dialect` in which a backslash is itself, in `LIKE` and `ILIKE`. It is part of the plan cache's key.

**Test.** `testing/bugs/repro/known_silent_sql_differences.py` and `crates/sql/tests/sql/engine.rs`.

**Cost.** A query on that route that relied on the escape needs `ESCAPE '\'`.

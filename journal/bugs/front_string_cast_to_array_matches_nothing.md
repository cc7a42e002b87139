# A string parameter that was cast to an array matched nothing

**How it showed.** `country = ANY(?::text[])` with JDBC's `setString(1, "{DE,FR}")` gave no rows, and `<> ALL` gave all. 0.3.0 has it too.

**Found by** a comparison of clients' queries with PostgreSQL.

**Cause.** `crates/api/src/postgres/arguments.rs` took the string for the list's one element, and made the cast one to `text`.

**Fix.** Such a comparison is no longer made an `IN`. The engine casts the string, as it does a literal.

**Test.** `testing/bugs/repro/front_string_cast_to_array_matches_nothing.py`.

**Cost.** It does not prune as an `IN` does.

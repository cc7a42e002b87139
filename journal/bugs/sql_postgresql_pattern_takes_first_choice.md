# Postgresql pattern takes first choice

**How it showed.** SUBSTRING(url FROM '^(http|https)') and REGEXP_REPLACE with flags take the first choice where PostgreSQL takes the longest, so
https is grouped as http (arguable: sql.md says that the syntax is Java's).

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: crates/sql/src/rewrite/patterns.rs gives them PostgreSQL's classes, but the search in crates/sql/src/functions/regexp.rs is
leftmost-first.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

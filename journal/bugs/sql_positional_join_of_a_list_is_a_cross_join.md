# Positional join of a list is a cross join

**How it showed.** `t POSITIONAL JOIN UNNEST(...)` or `generate_series(...)` is silently a cross join again, as in 0.4.0; it had been refused.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `JOIN_MODIFIERS` in crates/sql/src/parse/syntax.rs no longer has `POSITIONAL` and `PASTE`, so the word is the table's alias.
The check for a missing `ON` in parse/slips.rs, which is to catch them, leaves out lists and table functions.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

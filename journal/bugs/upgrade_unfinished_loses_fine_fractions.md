# Until an upgrade was finished, scans lost a very fine fraction

**How it showed.** After an upgrade from 0.2 or 0.3.0 and before `upgrade finish`, `s = 1` held for `'1.0000000000000000001'`.

**Found by** a review of [the fix that keeps all digits](sql_long_fraction_in_a_string.md).

**Cause.** A node of the earlier release may still run the scan, and it lacks the functions that keep all digits. So scans were given the
released ones.

**Fix.** Scans still call those, but within an expression that fails on a string of which a double could lose a digit. Every release can
compute it (`sql/src/pushdown/upgrade.rs`). The query is then planned again, and the broker compares. Always comparing in the broker was
rejected, since an ordinary `WHERE s = 1` would no longer filter in the scan. A broker of the earlier release answers as it always did.

**Test.** The script, and `during_an_upgrade_a_scan_compares_a_string_with_a_long_unless_it_could_lose_a_digit` in `sql/tests/sql/engine.rs`.

**Cost.** Until the upgrade is finished, such a comparison is slower, and is not served by path columns, or on raw days by a summary of
that very comparison. A query that meets such a string runs twice. If it is an estimate, or has too many rows for the broker, it is refused
with an error that names `baton upgrade finish`.

**Later.** The script went with [the live mix of 0.2 or 0.3.0](../older-formats.md) that it needed.

# Formula with named class rejects accented events

**How it showed.** a table with a computed column that has `name ~ '^[[:alnum:]_]{3,30}$'` is accepted, and then each acknowledged event whose name
has a character beyond ASCII goes to `sys.rejected` ("too large"); 0.4.0 stores them. Same cause as `sql_one_accent_refuses_pattern_with_named_class`.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs puts a pattern that it knows not to compile into a CASE for such
values, so the formula passes the check of the table's file and fails on the row.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

# A null scalar overlapped null elements

**How it showed.** `tags && s` matched where `s` was null and `tags` had a null element.

**Found by** an attack on [the fix for null lists](front_null_list_matches_null_elements.md).

**Cause.** That fix knew only a null that is written out. Any other scalar was an array of one.

**Fix.** `sql/src/typing/nested/lower.rs` makes `&&`, `@>` and `<@` null where a scalar operand is. That replaces the case for a written null.

**Test.** The script, and `upgrade_casts_of_dates_keep_their_meaning` for what 0.3.0 stored.

**Cost.** One more test for null in each row.

# Copies of with query number unnested rows differently

**How it showed.** a `WITH` query with `ROW_NUMBER() OVER ()` over `t, UNNEST(...)` that is used twice gives each use other numbers, so a join on them
pairs the wrong rows (wrong in 0.4.0, fixed, and back with the fix for lists' order).

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `has_given_order` in crates/sql/src/optimizer/ties.rs takes every `Unnest` for ordered. That holds for the elements of one
list, but not for the table's rows below it, whose order differs between copies that read other columns.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

# `orders.*` did not find `druid.orders`

**How it showed.** Each such model of dbt was refused with "Invalid qualifier".

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion compares whole names for a star, and only the written parts for a column.

**Fix.** `sql/src/resolve/scopes.rs` finds the relation, and puts its whole name before the star.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.

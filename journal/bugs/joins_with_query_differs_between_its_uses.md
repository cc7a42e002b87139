# The uses of a WITH query settled ties differently

**How it showed.** `n = 1` and `n > 1` of one `ROW_NUMBER()` together lost some rows and repeated others. So did two uses of a `LIMIT`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each use is a copy, which settles ties by the columns that it happens to read, or by the order of arrival.

**Fix.** `sql/src/optimizer/ties.rs` finds the sorts, limits, windows and list aggregates of which a plan has several copies, so it serves
views too. It extends their order by all columns that any copy's readers need. It uses the inputs of computed columns, which could fail in a
row that is left out. Computing the query once was turned down: that would end pushdown and stages, and make large queries fail that are
answered now. A `RANGE` or `GROUPS` frame that depends on its peers cannot take further keys, so `LAST_VALUE` over one still goes by the
order of arrival.

**Test.** The script of this name, and `cases/copies.txt`.

**Cost.** Each copy reads the columns of all. A repeated `LIMIT` without an order becomes a top-N, which reads all matching rows. Other
queries pay one walk of the plan. Not measured.

# A view counted as reading the table that its WITH query hides

**How it showed.** dbt's second run removed a model `customers` that began `WITH customers AS`, and an unrelated `DROP ... CASCADE` took
such a view.

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion looks a table up even where a `WITH` query hides it, and each look-up was recorded.

**Fix.** `Relations::plan_relation` answers with the `WITH` query itself, so nothing is looked up. A view that 0.4.0 made keeps its list
until it is replaced.

**Test.** The script of this name.

**Cost.** None.

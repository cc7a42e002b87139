# A native filter on a boolean matched nothing for `"True"`

**How it showed.** A selector with the value as Python writes it gave no rows.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only lower case was read, and any other value was dropped.

**Fix.** The value is read in any case.

**Test.** `filters_select_the_rows_that_their_values_name`.

**Cost.** None.

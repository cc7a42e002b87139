# `columnComparison` of two kinds of times matched nothing

**How it showed.** `__time` never equalled another `timestamp` column, nor a `date` a `timestamp`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The filter compares strings, and since `front_native_dates_match_nothing` each kind of time is written in its own way.

**Fix.** Times and longs are compared as numbers.

**Test.** `filters_select_the_rows_that_their_values_name`.

**Cost.** None.

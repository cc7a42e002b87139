# `DATE $1` was a syntax error in an array

**How it showed.** `d = ANY(ARRAY[DATE $1])` failed.

**Found by** a tester of the fix for [front_date_parameter_after_its_type_is_refused](front_date_parameter_after_its_type_is_refused.md), of which it is the rest.

**Cause.** The items of such an array are rewritten apart, and there each date got a cast.

**Fix.** `Expander::item` passes over a date after its type too.

**Test.** `testing/bugs/repro/front_date_parameter_after_its_type_in_an_array.py`.

**Cost.** None.

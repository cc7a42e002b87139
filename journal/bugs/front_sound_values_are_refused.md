# Two fixes refused values that had been read rightly

**How it showed.** The time `2024-03-05-05:00` was rejected while `2024-03-05+05:00` was stored. A native `having` with `equalTo`, `greaterThan` or
`lessThan` was refused if its value was a word or a date. No release had this.

**Found by** a review of the fixes for [input_times_are_misread](input_times_are_misread.md) and [front_small_misreadings](front_small_misreadings.md).

**Cause.** The first took every dash without minutes before it for a clock's separator. The second read the dimension as a number, whatever the value was.

**Fix.** A date alone may have a negative offset, since both readings give the same instant. So may an hour, if the offset has a colon. A `having`
reads a string as a number only beside a number.

**Test.** The script, `the_usual_ways_to_write_a_time` and `having_orderings_and_searches_are_druids`.

**Cost.** None.

# A bucket whose length was a number was months long

**How it showed.** `TIME_BUCKET(300, __time)` and `DATE_BIN($1::text, __time)` made buckets of 300 months.

**Found by** a review of [the fix for intervals](sql_minus_negates_first_part_of_interval.md).

**Cause.** Only a string literal was given the unit of seconds.

**Fix.** A number is refused as a length. A computed string that holds a number is seconds.

**Test.** The script.

**Cost.** A new refusal.

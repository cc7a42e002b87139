# A date with an offset became another day

**How it showed.** In New York, `day = '2024-02-29 +00'` matched nothing, and with `::date` it matched 28 February. JDBC writes that
for `setDate` in its simple mode.

**Found by** the check of the clients against the promises.

**Cause.** Only the reader of parameters kept just the day. A literal was an instant. A cast of a parameter in brackets was overlooked.

**Fix.** `sql/src/days.rs` reads a midnight with an offset as the day that is written, where it is cast to a date or meets one. It asks
the inference of parameters which strings meet a date, so both agree. Druid's route and earlier releases' dialects are as before.
Other times of day, and columns of strings, [came later](sql_string_with_offset_is_cast_to_another_day.md).

**Test.** The script.

**Cost.** A string whose offset moves it to another day, or off midnight, is part of the plan cache's key.

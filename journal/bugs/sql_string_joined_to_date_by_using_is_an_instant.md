# A string that is joined to a date by `USING` is read as an instant (open)

**How it showed.** `USING (day)` missed `2024-01-31T00:00:00+09:00`, which `ON d.day = t.day` finds. 0.3.0 misses it in both.

**Found by** the author of the fix for [sql_string_with_offset_is_cast_to_another_day](sql_string_with_offset_is_cast_to_another_day.md).

**Cause.** Probably that `crates/sql/src/days.rs` does not see the comparison that `USING` stands for.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/sql_string_joined_to_date_by_using_is_an_instant.py`, which is expected to fail.

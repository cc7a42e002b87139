# A string that is joined to a date by `USING` is read as an instant

**How it showed.** `USING (day)` missed `2024-01-31T00:00:00+09:00`, which `ON d.day = t.day` finds. 0.3.0 misses it in both.

**Found by** the author of the fix for [sql_string_with_offset_is_cast_to_another_day](sql_string_with_offset_is_cast_to_another_day.md).

**Cause.** `crates/sql/src/days.rs` looked only at expressions. The keys of `USING`, `NATURAL`, `INTERSECT` and `EXCEPT` are pairs in the join, and
the columns of a `UNION` meet in no expression. Of a tuple before `IN (SELECT ...)` it saw no member.

**Fix.** In all these places, a string beside a date goes through `written_midnight`.

**Test.** `testing/bugs/cases/sql_string_joined_to_date_by_using_is_an_instant.yaml`.

**Cost.** Such a string is parsed twice.

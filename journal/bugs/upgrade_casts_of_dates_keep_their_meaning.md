# Casts of dates that 0.3.0 stored keep their meaning

This is no bug of its own. The script checks that a fix does not break an upgrade.

**Found by** nobody. It was written with the fix for [sql_text_of_date_still_matches_no_day](sql_text_of_date_still_matches_no_day.md).

**Test.** `testing/bugs/repro/upgrade_casts_of_dates_keep_their_meaning.py`.

# A day that was deleted and loaded again lacked a newly declared sample

**How it showed.** `samples.distinct` was declared after a day had been rolled up. The day was deleted and loaded again, and its estimates of distinct
values got `rows_gone`.

**Found by** a review of the fix for [life_freed_day_keeps_former_list](life_freed_day_keeps_former_list.md).

**Cause.** Of a list's samples, only the densest level was compared with the table file.

**Fix.** Declared samples are compared as declared summaries are.

**Test.** The script.

**Cost.** If tuning extends declared samples, a list counts as outdated too, so a leaf may be split at a day that gets late rows.

# A staging folder counted as a partition

**How it showed.** `dt=2026-01-02.tmp` was loaded before it was renamed.

**Found by** a reading of earlier fixes.

**Cause.** Every folder with `=` counted as finished.

**Fix.** One whose value is a date or a number before such an ending is left out, with the usual note. `.part` and `.partial` may be meant.

**Test.** The script of this name.

**Cost.** `country=DE.tmp` cannot be told from a value, and [is refused](connect_staging_folder_of_text_counts_twice.md).

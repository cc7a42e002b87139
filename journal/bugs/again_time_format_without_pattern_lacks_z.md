# A timeFormat without a format wrote +00:00

**How it showed.** A filter on Druid's text matched nothing.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It took the default of SQL's `TIME_FORMAT`.

**Fix.** An offset of zero is written as `Z` there.

**Test.** The script of this name.

**Cost.** None.

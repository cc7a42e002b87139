# A mean of no values differed from Druid's unannounced

**How it showed.** It was null, where Druid gives 0.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It is a plain `AVG`, and the list of differences lacked it.

**Fix.** The list has it. A mean of 0 would be an invented value.

**Test.** The script of this name, which now demands Baton's answer and that line.

**Cost.** None.

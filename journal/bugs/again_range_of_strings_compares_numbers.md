# A range of strings differed from Druid's unannounced

**How it showed.** It compared longs as numbers, where Druid compares their texts.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A number stays a number, and the list of differences lacked that.

**Fix.** The list has it. Hardly anybody means 5 to lie above 20.

**Test.** The script of this name, which now demands Baton's answer and that line.

**Cost.** None.

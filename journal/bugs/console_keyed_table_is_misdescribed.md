# A table with a key was misdescribed

**How it showed.** Tuning showed the sort key `__bucket` and former names. Timeline counted lost versions as rows, and drew a table without
time in 1970.

**Found by** an independent test of the console at 92073b48.

**Cause.** `sys.tuning` showed stored columns, and the pages assumed a `__time`.

**Fix.** `sys.tuning` has present names, and the pages say what they count.

**Test.** "a table with a key and no time is shown as it is" in `console/test/console.test.js`.

**Cost.** Not measured.

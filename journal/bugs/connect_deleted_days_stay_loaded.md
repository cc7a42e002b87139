# Objects stay loaded after the hours around their rows are deleted

**How it showed.** A load at over 16 separate times was still left out.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A load's time is kept as its segments' spans, which bridge gaps.

**Fix.** None, since this is no bug. Part of that time was not deleted. The error is on the side on which no row counts twice, the command
says what it left out, and `--replace` loads it. Exact times would grow the catalog with each row.

**Test.** The script of this name.

**Cost.** None.

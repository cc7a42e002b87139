# Missing data was named as hours of the year 1

**How it showed.** The error of an unreadable table with a key did not include its rows' time.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The cache reads a window in parts, and the first to fail gave the error. With a key, even an empty edge needs all files.

**Fix.** For a table with a key, the error names all the time that the scan asked for.

**Test.** The script of this name.

**Cost.** None.

# One long string made queries too large that left it out

**How it showed.** With one value of 840 KB in a file, a dozen filtered counts were `too_large`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A row's cost was judged by the file's longest value.

**Fix.** A scan that is too costly by that measure now runs as one under a row filter does (`scan/src/fold/own_rows`), which judges by the
selected rows' own values. A selected row that is too costly is still refused.

**Test.** The script of this name.

**Cost.** None for scans that were answered before. The others may run on copies of their rows, which is many times slower. Not measured.

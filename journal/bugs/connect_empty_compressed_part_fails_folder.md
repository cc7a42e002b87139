# An empty compressed part failed its folder

**How it showed.** The load asked for a header.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Emptiness was known only by a file's size.

**Fix.** Compressed CSV without any header gives no rows.

**Test.** The script of this name.

**Cost.** Not measured.

# A failed FETCH skipped its page

**How it showed.** After a page with a zero byte had failed, the cursor went on behind it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The cursor moves before its rows are encoded.

**Fix.** A fetch that fails after that closes its cursor, which also covers savepoints and cursors `WITH HOLD`.

**Test.** The script of this name.

**Cost.** Not measured.

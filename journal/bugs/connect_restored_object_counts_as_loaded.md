# An object that was put back counted as loaded

**How it showed.** The bucket summed to 3, and the table to 102.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A match in any load outranked the later replacement's ETag.

**Fix.** The latest load that has the name decides. A replacement without rows now counts as such a load too.

**Test.** The script of this name.

**Cost.** Not measured.

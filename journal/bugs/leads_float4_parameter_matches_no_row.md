# A binary float4 matched no row

**How it showed.** 0.1 equalled a stored 0.1 only in text.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Its bits were widened.

**Fix.** It is read by its shortest digits, which is what its text has.

**Test.** The script of this name.

**Cost.** Not measured.

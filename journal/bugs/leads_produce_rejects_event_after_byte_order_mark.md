# `baton produce` sent a byte order mark along

**How it showed.** The first event was rejected.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The mark was not stripped.

**Fix.** It is, at the start of the input.

**Test.** The script of this name.

**Cost.** Not measured.

# Maps with bytes or structs as keys were refused

**How it showed.** The load failed on a cast.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Keys were cast to text.

**Fix.** Bytes that are no text are named in Base64, and other keys as Arrow prints them.

**Test.** The script of this name.

**Cost.** Not measured.

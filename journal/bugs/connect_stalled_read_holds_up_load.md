# One silent read held up a load

**How it showed.** It took ten minutes.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Reads of others' objects had no deadline.

**Fix.** A read gets 30 s, and one more for each 32 KiB, and is sent twice.

**Test.** The script of this name.

**Cost.** Not measured.

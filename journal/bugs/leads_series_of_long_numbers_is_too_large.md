# A series of long numbers was too large

**How it showed.** 65,535 numbers of 16 digits were refused as a string of over 1 MiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A series is an array's text, and had the limit of any computed string.

**Fix.** Only the count of its values limits it.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** A series may take 1.4 MB.

# Remembered deletions outgrew a server's memory

**How it showed.** With 15 million deleted keys and no rows, each fold took a server of 1 GiB to 1.2 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A base was divided by its rows and changes, but not by its deletions, which a fold holds at once.

**Fix.** They count like rows when a fold is divided.

**Test.** The script of this name.

**Cost.** Not measured.

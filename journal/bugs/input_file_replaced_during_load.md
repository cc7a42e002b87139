# A file that was replaced during a load gave a mix of both versions

**How it showed.** The load stored the start of the old file and the rest of the new.

**Found by** the search for bugs at 665e1bf.

**Cause.** The path was opened anew for each block, and nothing was compared.

**Fix.** After each read, the open file must have the inode, size and times of change that it had when the load found it. That
also catches writes in place, which keeping it open would not.

**Test.** The script of this name.

**Cost.** A file that grows, or whose mode or links change, during a load now fails it.

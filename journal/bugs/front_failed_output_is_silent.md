# A failed write of the output was silent

**How it showed.** On a full disk `baton` exited with 141 and no word, and `| head` hid PARTIAL.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every error was taken for a closed pipe, and ended the program at once.

**Fix.** Only a closed pipe gives 141, and other errors give a message and 1. `baton sql` prints its marks first. A change that
was made is reported on standard error if need be, with status 0.

**Test.** The script of this name.

**Cost.** None.

# One busy key outgrew a server's memory

**How it showed.** Twelve million changes of one key took a server of 1 GiB over 2.5 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Pieces are sized as if changes were spread evenly, and all of a bucket's were held at once.

**Fix.** Files are read in steps. Of a step's changes with one key and one commit, only the highest and the last record without a value are
kept, since no version can show another.

**Test.** The script of this name, and `crates/scan/tests/winners.rs`.

**Cost.** One more hash lookup for each change. Not measured.

# Damaged files

**Problem.** A segment checks each column once, when it is first read, and is then trusted. A server's files are mapped, so a later write
to one shows in the mapping, unchecked.

| Option | |
|---|---|
| Check a column for every scan | A tenant's query reads a few blocks of a column of megabytes. Checking would be nearly all of its cost |
| Checksums for each block, for every scan | Catches rot below the file system too, but adds a pass over every byte read |
| Copy files into memory | Gives up the page cache, and data larger than memory |
| **Compare the file's inode, size and change time before and after each scan** | Two `stat` calls a file. Chosen, with a slow scrub for what that cannot see |

These were reasoned about, not measured. The check *after* the scan is what keeps an answer right, since the kernel moves the change time
before it changes the bytes. The check before keeps a scan off a file that has been cut short.

**Restoring deep storage.** Deleting a bad file and creating it again has a window without a file, and a paused repairer's late
deletion could take a good copy. `Store::restore` replaces in one step, and is given only verified bytes, so a repair that races or comes late
writes what is there already. A server that knows only a file's name restores it only if the copy in deep storage fails its *own* checksums.

**A tail's files** have no copy on any disk. Ingesters keep the bytes, and since the same rows give the same file, can write one again
from merged batches or from the log. The result counts only if it has the committed checksum, so a changed table can make a repair fail but
not lie. A seal of more than 1,024 rows picks its time buckets from a sample, so from the log it may come out differently; that is not tested.

## Giving up

When neither memory nor the log can give a tail's file back, its partition can hand nothing off. Only an operator may accept that loss.

| Option | |
|---|---|
| Take the file out of its stretch, wherever that is | Ingesters answer for offsets, not files. One that has not heard would still count the rows, and one that has would answer an older version short |
| Hand the lost file off, and let `table delete` remove its time | That takes the other partitions' rows of the same time too |
| **A handoff without the file, at the front of the tail** | No later version asks for those offsets, so ingesters need forget nothing. Chosen |

These were reasoned about, not measured. The price is one command for each run of lost files. So that those reach the front soon, a leader that has lost a file
seals at once. Only files that the leader has itself failed to fetch and to write again can be given up.

A wrong guess: the test first added a column, to keep the log from giving the same file again. A column that is all null is not stored, so every file was restored.

## Cold files

A server scrubs the files that it holds, so nobody looked at a cold file until a query needed it. That might be years later, when no backup has it any more.
Servers have no catalog, so the leading coordinator walks the cold parts and has a server read each (`coordinator/src/cold_scrub.rs`).

Asking the store for its own checksum would save the reading, but a directory has none, and S3's says what it received and not what it gives out now. A random
starting place, as the servers' scrub has, would do for a round of hours. This one takes months, in which leaders come and go, so its position is committed every
ten minutes, and so is each finding. These options were weighed on paper.

# A file that gave EIO never counted as damaged

**How it showed.** With reads of one file failing with EIO, a commit's second copy was not tried, a segment or seal was not
restored, and a partition of the built-in log could not be skipped.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every error but a missing file was taken for an outage of the whole store.

**Fix.** A directory store says `Unreadable` if a read fails twice with EIO or EBADMSG, each time while a new file on that disk
can be written, synced and read. Those who verify bytes treat it like a wrong checksum. Merging files of rejected events still
waits, since it would drop them.

**Test.** `testing/bugs/repro/durable_unreadable_file_is_never_damage.py`.

**Cost.** Two small synced writes for each such read. A disk that cannot be written still counts as an outage.

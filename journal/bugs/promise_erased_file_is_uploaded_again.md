# A returning server uploaded an erased file again

**How it showed.** A server that was down during an erasure put the old file back into deep storage.

**Found by** the search for bugs at 665e1bf.

**Cause.** Its scrub knows files only by their names on its disk, and took a missing original for damage.

**Fix.** After it has seen the damage, the scrub asks a coordinator whether the head still refers to the file (`IsInUse`), and
restores it only then. That also holds for a server that was cut off and not restarted.

**Test.** `testing/bugs/repro/promise_erased_file_is_uploaded_again.py`, and
`the_scrub_does_not_put_garbage_back_into_deep_storage` in `crates/server/tests/disk/main.rs`.

**Cost.** A new request in format 8: until an upgrade is finished, the scrub behaves as before. While no coordinator leads, the
scrub restores nothing.

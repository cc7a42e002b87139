# A replay brought back erased and replaced rows

**How it showed.** After a confirmed deletion of user 7, `baton table replay` stored that user's rejected events. After a replacement, the
day counted twice.

**Found by** the search for bugs at 665e1bf.

**Cause.** A replay is a load, and tombstones reach only older files and then go.

**Fix.** While it keeps rejected events, a table remembers later deletions and replacements (`catalog/src/removal.rs`), and each record has
the version that rejected it. The broker leaves out the rows that they cover. Where the outcome is not known (the replacement can be undone,
the condition's column was widened or dropped, or too many deletions followed), it keeps the event. The commit is refused if a deletion came
in between. Deletions from before format 8 are not remembered: the replay is refused if the table's tombstones or recent changes show one,
and [needs a confirmation](life_replay_after_upgrade_brings_erased_back.md) if there may have been one.

**Test.** `testing/bugs/repro/known_replay_brings_erased_back.py`, and `catalog/tests/pairs.rs`.

**Cost.** Format 8. A deletion's condition stays in the catalog for up to 8 days, within 4 MiB. A replay writes its rows twice, and may have
to be repeated while deletions keep coming. Not measured.

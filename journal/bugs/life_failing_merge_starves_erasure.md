# A failing merge kept erased rows in healthy files

**How it showed.** With one lost cold file, a deletion in the file beside it was never carried out.

**Found by** the search for bugs at 665e1bf.

**Cause.** A segment that was taken for a merge got no purge of its own.

**Fix.** A segment whose purge is due is not merged until it has been purged.

**Test.** `testing/bugs/repro/life_failing_merge_starves_erasure.py`, and `a_purge_does_not_depend_on_a_merge_with_other_segments`.

**Cost.** One more rewrite where a purge and a merge are due together.

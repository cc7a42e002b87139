# A takeover that was refused had already cut the catalog at a gap

**How it showed.** By reading: with a commit missing, `take-over --yes` moved the later commits aside, then refused for missing files and said
"Nothing was changed". Once the missing commit had been put back, the catalog ended with it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The catalog can be read and checked only after the move, and nothing undid that.

**Fix.** A takeover that is refused or declined puts the commits back. One that was killed in between did not, so
[they are now moved last](durable_takeover_interrupted_at_prompt_cuts_catalog.md).

**Test.** `a_backup_with_a_gap_among_its_last_commits_is_taken_over`.

**Cost.** None.

# A gap among a backup's last commits failed the takeover

**How it showed.** By reading: `cp -r` can miss one new commit and find the next. The takeover could not read such a catalog, and files had
to be deleted by hand.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A gap counts as damage, as it must for a running node.

**Fix.** The takeover names the gap, asks, and moves the later commits aside.

**Test.** `a_backup_with_a_gap_among_its_last_commits_is_taken_over`, which makes the gap by hand.

**Cost.** None.

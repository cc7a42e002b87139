# After a restore, later files stayed in deep storage, with values that were then erased

**How it showed.** A catalog was restored, and deep storage was kept. An erasure ended, and its value was still in a segment from after the backup.

**Found by** a check of the operator's tools.

**Cause.** A stray file was deleted only once the floor had passed its stamp. After a restore that takes as many commits as were undone.

**Fix.** A catalog that has taken deep storage over also condemns the strays that are stamped above its head. Any other catalog still leaves them,
since there they would be a sign of lost commits.

**Test.** The script.

**Cost.** After restoring the wrong backup, the later files go within about a grace period, as the takeover has always said that they would.

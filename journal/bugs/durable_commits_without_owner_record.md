# Commits were made while the owner record was gone

**How it showed.** With only that file removed, the status said that nothing is written, but a deletion was committed. No loss was
shown.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The catalog in files did not ask the guard of deep storage.

**Fix.** Its appends and trims, and the notes of confirmed changes, are refused whenever the guard refuses other writes.

**Test.** `testing/bugs/repro/durable_commits_without_owner_record.py`.

**Cost.** None.

# A log without `--deep-storage` started with a token from before a restore

**How it showed.** A log ran without deep storage, then with it across a restore, then without it again. It took no appends until a
coordinator answered.

**Found by** a review of the fix for `durable_restore_strands_log_without_storage`.

**Cause.** It prefers its note `served-cluster` to the identity of its folder, but a run with deep storage renews only the latter.

**Fix.** A log deletes the note when it has joined with deep storage, so a note that exists is the newer of the two.

**Test.** `testing/bugs/repro/durable_lone_log_prefers_stale_token.py`.

**Cost.** None.

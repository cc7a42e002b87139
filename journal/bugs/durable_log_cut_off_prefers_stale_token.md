# A log that could not reach deep storage started with a token from before a restore

**How it showed.** A log ran without `--deep-storage` across a restore, and was then given one that did not answer. It refused its own
cluster, so nothing was appended or read. Nothing was lost.

**Found by** a review of [the fix for the opposite order](durable_lone_log_prefers_stale_token.md).

**Cause.** A log that cannot reach deep storage went by its folder's identity, and not by its newer note `served-cluster`.

**Fix.** If it has such a note, it goes on as it did without deep storage, and follows its coordinators.

**Test.** `testing/bugs/repro/durable_log_cut_off_prefers_stale_token.py`.

**Cost.** Such a log looks at deep storage again only at its next start.

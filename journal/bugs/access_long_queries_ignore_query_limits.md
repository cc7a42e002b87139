# Exports ignored a user's limits on queries

**How it showed.** Four subjects of a user with `--total-queries 2` took all 64 places, and an admin's `INSERT` was refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only a token's long queries were limited, and each subject is a token.

**Fix.** A record has its user and that user's limits, and the catalog applies them when it commits the start. Without limits, one user gets 48 of the
64 places. Long queries are counted apart from the others, so that a paused one does not stop its owner's dashboards.

**Test.** The script of this name, and the tests in `catalog/src/long_query.rs`.

**Cost.** New 429s for users with limits. It needs format 10. Speed not measured.

# A sketch counted a forgotten person until its leaf was rewritten

**How it showed.** After `--forget` was confirmed, `APPROX_COUNT_DISTINCT` over rolled-up days gave 10 people of 9. Beside a replaced day, that lasted for the whole `--rollback-window`.

**Found by** an independent check of a record of requests against the promises.

**Cause.** Queries blanked only a summary's keys. The job that rewrites a leaf had code of its own for sketches.

**Fix.** A stored sketch loses the forgotten values as it is read (`scan/src/summary/forget.rs`), in queries and jobs alike. The job's own code is gone.

**Test.** The script of this name.

**Cost.** Until the rewrite, each sketch of such a leaf is copied once more in a query. Not measured.

# Partition stopped by damage takes appends

**How it showed.** A partition that has stopped at a damaged batch goes on taking appends, although the runbook says that they get a 503.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `saved_in_log` in crates/api/src/http/events.rs refuses only if `Tail::has_stopped_for_divergence`.

**Fix.** A broker refuses appends to any stopped partition, as the runbook says.

**Test.** The script of this name.

**Cost.** Producers wait for the skip, where the log used to keep their events.

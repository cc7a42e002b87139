# Partition stopped by damage takes appends

**How it showed.** A partition that has stopped at a damaged batch goes on taking appends, although the runbook says that they get a 503.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `saved_in_log` in crates/api/src/http/events.rs refuses only if `Tail::has_stopped_for_divergence`.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

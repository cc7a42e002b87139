# A broker that was cut off honoured a revoked grant by default

**How it showed.** A revoked user who sent `allow_stale` to such a broker read on for five minutes, also rows that had been deleted.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `--max-stale` was 5m by default, so the client alone chose whether its rights might be stale.

**Fix.** If the last known version has users, a broker gives stale answers only if its operator has set `--max-stale`
(`PinConfig::allows_stale_rights`).

**Test.** The script of this name.

**Cost.** Availability: on a cluster with users, `allow_stale` does nothing until that flag is set.

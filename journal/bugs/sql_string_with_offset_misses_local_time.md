# A string with an offset missed a local time

**How it showed.** `DATE_TRUNC('day', __time AT TIME ZONE 'Europe/Berlin') = '2026-02-01T00:00:00+01:00'` found nothing, as a literal and as node-postgres's `Date`.

**Found by** an independent test of SQL.

**Cause.** Such a string was an instant, and was read from the session's clock, which is not the local time's.

**Fix.** It loses its offset beside a local time, as in PostgreSQL, and so does a parameter without a type. A `TIMESTAMPTZ` is still an instant.

**Test.** The script of this name.

**Cost.** In UTC too, a plan is no longer cached if one condition has a local time and a string.

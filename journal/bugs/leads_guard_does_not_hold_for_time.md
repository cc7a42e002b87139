# A guard did not hold for what is computed from the time

**How it showed.** `100 / EXTRACT(HOUR FROM __time)` failed in a row that a subquery had left out.

**Found by** the independent search for bugs at 92073b48.

**Cause.** All expressions of `__time` alone were exempt, so that conditions on time still bound a scan.

**Fix.** Only the time itself is exempt now, cut or moved. A number or a text that is made of it is guarded.

**Test.** The script of this name, and `cases/guards.txt`.

**Cost.** Planning only. Not measured.

# The outermost savepoint was forgotten

**How it showed.** After 256 later ones, its `RELEASE` failed, since the fix of `leads_rolled_back_zone_stays`.

**Found by** an independent test of the fixes for clients.

**Cause.** The oldest savepoint made room for a new one.

**Fix.** None is forgotten. They share their settings and count against the broker's memory, up to 100,000.

**Test.** The script of this name.

**Cost.** Not measured.

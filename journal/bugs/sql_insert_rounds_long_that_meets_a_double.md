# INSERT rounded a column's long that met a double

**How it showed.** `INSERT ... SELECT COALESCE(n, 0.5)` stored 2^53 for 2^53 + 1.

**Found by** a search for the siblings of [another bug](clients_cast_long_beside_fraction_still_loses_digits.md).

**Cause.** The same.

**Fix.** The same.

**Test.** The script of this name.

**Cost.** The same.

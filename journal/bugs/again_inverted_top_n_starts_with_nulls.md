# An inverted topN began with null metrics

**How it showed.** They pushed out the lowest values.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Nulls sort first in an ascending order.

**Fix.** A numeric metric has its nulls last in both directions.

**Test.** The script of this name.

**Cost.** None.

# In a long column, a Protobuf Timestamp changed its unit outside the years 1678 to 2261

**How it showed.** 9999-12-31 was stored in microseconds and 2023 in nanoseconds, so they sorted the wrong way round.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A time that nanoseconds cannot hold is decoded in microseconds, and a long column took the count without its unit.

**Fix.** A long column rejects such a time. A time beyond the years 1 to 9999 was written as a count of milliseconds in other columns,
so they reject it unless that is its unit.

**Test.** The script.

**Cost.** New rejections. Streams change when the upgrade is finished.

# A damaged Parquet file was loaded with wrong values, although its pages had checksums that showed the damage

**How it showed.** With one bit flipped in a page, the load exited with 0, and a value of 1,234,567,940 was stored as 5,529,535,236.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The `parquet` crate compares a page's checksum only with its feature `crc`, which was off.

**Fix.** It is on. A page that does not match fails the load, which then stores nothing. Damage in a file without checksums cannot be seen.

**Test.** `testing/bugs/repro/input_parquet_checksums_ignored.py`.

**Cost.** One CRC-32 over each page that has one. Not measured.

# A choice of JSON_VALUE was divided as a long

**How it showed.** `COALESCE(JSON_VALUE(j, '$.a'), 0) / 2` of 3 was 1, where the bare call gave 1.5.

**Found by** a reading of the fixes for JSON in products.

**Cause.** Only a product read such a choice as a double.

**Fix.** A quotient does too, from `upgrade finish` on. A subquery's column is known to be JSON only after its uses have been planned for a long, so there
a remainder is an error. Sums and differences stay longs, since a double would refuse large ids.

**Test.** The script of this name.

**Cost.** A query that relied on the truncation needs `RETURNING BIGINT`. Days that 0.4.0 rolled up give `rows_gone` for it.

# Null equalled null above a null-safe join

**How it showed.** After a join on `IS NOT DISTINCT FROM`, `WHERE a.price = b.price` kept rows with two nulls.

**Found by** the search for bugs at 665e1bf.

**Cause.** Null equals null in all of a join's keys or in none, and a later pass added the `=` to the keys.

**Fix.** `IS NOT DISTINCT FROM` becomes a key only after the last pass, and only in a join that has no other key.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** A join that also has an `=` is keyed by that alone. Not measured.

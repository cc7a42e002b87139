# With a registry, a deletion removed an unrelated row

**How it showed.** In a topic keyed by customer, the deletion of customer 2 removed order 2.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A key that began with a schema's id counted as fitting without being decoded.

**Fix.** The keys' schemas are fetched, and those keys are compared like any. Keys of eight bytes, which may be binary numbers, are looked
up only at first, and once the registry has read one rightly.

**Test.** The script of this name.

**Cost.** The Kafka key of each record is decoded once more; not measured. One stray record now makes the next deletion wait for
`source.tombstones`. The credentials must cover the keys' schemas from the first record on.

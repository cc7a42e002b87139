# The first deletion after an upgrade removed another row

**How it showed.** In an upgraded table with `key_format`, on a topic keyed by customer, the deletion of customer 2 removed order 2.

**Found by** an independent test of the fixes for tables with a key.

**Cause.** 0.4.0 saves only the formats that fit a partition's last record. They became findings in which nothing was disproved.

**Fix.** If that record fit no format, all count as disproved. If it fit only others than the declared one, that does. Forgetting the misfit at the
next value was turned down, since one chance match would end the doubt. Reading the topic again was too: it may be long, or have expired.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** 0.4.0 did not note whether the Kafka key named another row or none. So where it was merely unreadable, deletions also wait for `source.tombstones`.

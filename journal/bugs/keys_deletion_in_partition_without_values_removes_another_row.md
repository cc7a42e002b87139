# A deletion in a partition without values removed another row

**How it showed.** One partition had shown that a topic of orders was keyed by customer. The deletion of customer 2 in another removed order 2.
And a partition that did wait left its table's `problem` empty.

**Found by** a review of [the check of Kafka keys](../kafka-keys.md).

**Cause.** Each partition knew only its own records.

**Fix.** Ingesters are told what all of a topic's partitions have saved. Until a partition has had a value with a Kafka key, a deletion waits unless
those findings give it the same row. Its checkpoint names them, and the catalog refuses it if another partition has added to them meanwhile.
Starting the partition with the topic's findings was turned down: its rows would no longer follow from its own log, which a rebuild needs.
The reason for a wait is the table's `problem`.

**Test.** The script of this name, `crates/decode/tests/decode/kafka_keys.rs`, and `crates/catalog/tests/hostile.rs` for the race.

**Cost.** The coordinator passes over a keyed table's partitions once more for each assignment; not measured.

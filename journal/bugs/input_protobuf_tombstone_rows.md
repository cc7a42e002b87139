# Kafka's tombstones became rows of zeros

**How it showed.** One order and one tombstone gave two rows.

**Found by** the search for bugs at 665e1bf.

**Cause.** A null value was handed on as an empty one, which is a valid Protobuf message.

**Fix.** A fetch lists the offsets without a value, and they count as filtered in every format. If they were rejected, a replay
would read them as empty messages. This needs a new `Decoding`, a hidden field of the definition. The catalog gives it to each
table when the upgrade is finished, and keeps the old definition for the tail, so that lost files still rebuild to their digests.

**Test.** The script of this name, `decode/tests/decode/decodings.rs` and `catalog/tests/columns.rs`.

**Cost.** Format 8. Finishing the upgrade restarts every partition's reader once. Until then the old decoding stays. Tombstones
that an earlier release kept as rejected cannot be told from empty values in a replay.

# A deletion overtook its row after a partition was added

**How it showed.** A topic gained a partition while its table was behind. Records without a value in the new partition were saved before their rows,
which then stayed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a record has no version, and partitions are saved in any order.

**Fix.** In a table with a `version`, each change of Kafka's keeps its record's timestamp and partition, and so do bases and deletions. A record
without a value is remembered even for an unseen key. It also removes the changes of other partitions that were logged before it and are saved later,
and spares a row there that was logged after it (`Winner::after`). Within a partition, only offsets count.

Remembering the deletion without its time would remove a row that is truly inserted later. Holding a new partition back does nothing for a table that
is made afterwards, nor for keys that move among the old partitions.

**Test.** The script of this name, and `keys_old_deletion_removes_row_of_added_partition`.

**Cost.** Two more columns in such a table's files. A changed key takes 48 bytes instead of 32, in any table with a key; the speed was not measured.
Records of one millisecond, and rows from before format 10, still go by the order of saving. Producers' clocks must agree about one key's records in
different partitions.

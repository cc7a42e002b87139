# Order of reading decided a tie

**How it showed.** Of equal versions in two partitions, that won which was saved last.

**Found by** a reading of earlier fixes.

**Cause.** `Winner::after` used Kafka's timestamps only for records without a value.

**Fix.** A row keeps its place against an equal version that another partition logged earlier. [A deleted row](keys_tie_brings_deleted_row_back.md) followed later.

**Test.** The script of this name.

**Cost.** See `keys_order_of_reading_still_decides_a_deletion`.

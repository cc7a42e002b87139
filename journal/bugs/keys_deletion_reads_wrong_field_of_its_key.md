# A deletion read the wrong field of its key

**How it showed.** The deletion of (7, 5) removed (5, 5), since `shop_id` came from `shop.id`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The last step of a column's path was tried before its name, although another column had that field.

**Fix.** `kafka_key/fields.rs` tries the surest names first, and gives no column a field that is another's. A mapping that is still wrong is
disproved by the records with values, so the deletion waits.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** Not measured.

# A string key that was deleted by hand kept its row

**How it showed.** Beside Kafka keys like `{"id": "a2"}`, a deletion with the key `a2` was rejected. 0.4.0 deleted the row.

**Found by** an independent test of the fixes for tables with a key.

**Cause.** Read as text, an object is another string, so the first record disproved text.

**Fix.** If one format fits every record, plain text that is not in that format is read as text. After stray records that disprove text, it waits.
Taking any bytes for text was turned down: a broken object or another Avro record would then delete nothing without a word. Those are still rejected.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** One more pass over the bytes of a Kafka key in text; not measured.

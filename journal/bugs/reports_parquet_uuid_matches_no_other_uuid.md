# Parquet's UUIDs matched no others

**How it showed.** They were stored as hex without dashes.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Arrow's types do not carry Parquet's logical ones.

**Fix.** `input/parquet_types.rs` goes through every logical type, and puts an `Annotation` on the field, at any depth. A UUID gives its
usual text, unless the column's format asks for the bytes.

**Test.** The script of this name, and `crates/import/tests/loads.rs`.

**Cost.** Not measured.

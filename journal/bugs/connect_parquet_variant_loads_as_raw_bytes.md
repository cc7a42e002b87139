# Parquet's variants loaded as their encoding

**How it showed.** Queries of their members found only nulls.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The annotated group was taken for a struct.

**Fix.** A variant, BSON, and any logical type that `input/parquet_types.rs` does not list refuse the load by the column's name, if the
table reads them. Decoding variants would be a new feature.

**Test.** The script of this name.

**Cost.** Not measured.

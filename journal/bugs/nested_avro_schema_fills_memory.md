# Compiling a large and deeply nested Avro schema took memory that no budget counts

**How it showed.** A schema of 1 MiB, with 30,000 fields inside 40 records, took an ingester from 44 to 526 MiB.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The parser keeps a copy of each record with all that is declared in it, so its memory is the schema's size times its depth.

**Fix.** Those copies are estimated first, and a schema for which they pass 128 MiB cannot be used.

**Test.** `a_schema_may_be_large_or_deeply_nested_but_not_both` in `decode/tests/decode/avro.rs`.

**Cost.** A new refusal, also of such a schema that is in use already. Records that are declared side by side and named are not affected.

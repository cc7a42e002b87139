# Schemas that import `google/type` were unusable

**How it showed.** By reading: a registry gives no reference to those files, so all records of such a schema were rejected.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only `date.proto` and `timeofday.proto` were built in.

**Fix.** The others are declared too. They count only with the new `Decoding`, so that a rebuilt checkpoint rejects what it
rejected before. This has not been tried against a real registry.

**Test.** `decode/tests/decode/decodings.rs`.

**Cost.** None.

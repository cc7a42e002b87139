# No column took a Protobuf `Duration`

**How it showed.** Its records were rejected.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It was an object like any other.

**Fix.** A scalar column reads `Duration`, `google.type.Date` and `confluent.type.Decimal` as one value. Paths and `json` columns go on
seeing their fields.

**Test.** The script of this name, and `crates/decode/tests/decode/decodings.rs`.

**Cost.** Not measured.

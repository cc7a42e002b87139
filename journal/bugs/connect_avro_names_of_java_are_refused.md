# Names that Java's Avro writes were refused

**How it showed.** A field `größe` rejected every record.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The library validates names by the specification.

**Fix.** Any name passes, also in Iceberg's manifests. Older decodings still reject such records, since tails are rebuilt by them.

**Test.** The script of this name.

**Cost.** Not measured.

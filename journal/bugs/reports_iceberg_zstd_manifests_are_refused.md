# Manifests in zstd were refused

**How it showed.** The load failed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The Avro library was built without those codecs.

**Fix.** It has zstd and Snappy now.

**Test.** The script of this name.

**Cost.** Not measured.

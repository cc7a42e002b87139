# Kafka's fields hid a record's own after a conversion

**How it showed.** Rows got Kafka's time, or null dimensions.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Such a name got only the `$kafka` path.

**Fix.** The column reads the record's field, and falls back on a helper column with Kafka's. Druid's default names, which start with
`kafka.`, still read only Kafka's.

**Test.** The script of this name.

**Cost.** Not measured.

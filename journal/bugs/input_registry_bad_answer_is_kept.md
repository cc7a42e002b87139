# An unusable answer of a registry was kept for ever

**How it showed.** The schema's records were rejected long after the registry was mended.

**Cause.** A failure was cached like a schema.

**Fix.** A schema that cannot be used, or has another format than the table, expires after 10 s. A usable one is still kept, so an
id that comes to mean another usable schema is not noticed until the ingester restarts.

**Test.** The script of this name.

**Cost.** A request and a compilation every 10 s for each such schema in use.

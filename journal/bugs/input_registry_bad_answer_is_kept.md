# An unusable answer of a registry was kept for ever

**How it showed.** The schema's records were rejected long after the registry was mended.

**Found by** the search for bugs at 665e1bf.

**Cause.** A failure was cached like a schema, and nothing ever expired.

**Fix.** Each schema in use is asked for again every 30 s, and replaced if the answer can be used. That also covers an id that has
come to mean another schema. If the registry fails or no longer knows the id, the cached schema stays.

**Test.** The script of this name.

**Cost.** A request and a compilation every 30 s for each schema in use. While a registry hangs, that holds up one partition for 5 s.

# Each partition asked the registry by itself

**How it showed.** 40 partitions made 120 requests a second.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each checkpoint needs an answer from after its records were read.

**Fix.** A node's partitions share such answers, and it asks for one schema at most eight times a second. Keeping answers for a time was
turned down: see `input_registry_gives_id_anew`.

**Test.** The script of this name.

**Cost.** A checkpoint may wait 125 ms longer.

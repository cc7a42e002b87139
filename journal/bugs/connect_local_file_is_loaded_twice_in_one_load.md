# One load counted a local file twice

**How it showed.** A link such as `latest`, or overlapping arguments, doubled its rows.

**Found by** an independent test of the loads.

**Cause.** Only objects in buckets were compared.

**Fix.** Local files are compared by their canonical paths.

**Test.** The script of this name.

**Cost.** Not measured.

# An emptied Iceberg table could not replace rows

**How it showed.** The old rows stayed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A snapshot without files was always refused.

**Fix.** With `--replace` it replaces them with nothing.

**Test.** The script of this name.

**Cost.** Not measured.

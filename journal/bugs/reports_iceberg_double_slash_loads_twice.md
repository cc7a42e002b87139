# Two slashes loaded an Iceberg table again

**How it showed.** Each row counted twice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Files were named after the address as it was typed.

**Fix.** They get their names from the store, or from the folder's canonical path.

**Test.** The script of this name.

**Cost.** Not measured.

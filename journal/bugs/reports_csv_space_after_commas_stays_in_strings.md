# Spaces after commas stayed in strings

**How it showed.** A filter on `Leeds` found nothing.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By RFC 4180 they belong to the cells.

**Fix.** At first only a note said so, which left the values wrong. Now the spaces belong to the separator if the header has one after each.

**Test.** The script of this name.

**Cost.** A table that already holds such values gets new ones without the space. The changelog says so.

# Spaces after commas stayed in strings unmentioned

**How it showed.** A filter on `Leeds` found nothing.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By RFC 4180 they belong to the cells.

**Fix.** A note says so if the whole header is spaced. Trimming was turned down, since tables already hold such values, and new rows would
no longer match them.

**Test.** The script of this name.

**Cost.** Not measured.

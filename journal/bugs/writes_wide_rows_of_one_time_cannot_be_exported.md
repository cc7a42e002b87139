# Wide rows of one time could not be exported

**How it showed.** A daily snapshot of 60 MB was `too_large`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Fewer than 32,768 rows of a file were cut only by time.

**Fix.** Where the time cannot be cut, `Slice::split_off_later` goes on by blocks.

**Test.** The script of this name.

**Cost.** Not measured.

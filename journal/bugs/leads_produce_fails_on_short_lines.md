# `baton produce` failed on short lines

**How it showed.** A million lines of eight bytes were refused.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Batches were cut only by bytes.

**Fix.** They are cut at 500,000 lines too.

**Test.** The script of this name.

**Cost.** Not measured.

# A deletion in an added partition waited, although its topic had shown the format

**How it showed.** A new partition began with the deletion of `1234`, which could also be a binary number. It waited for `key_format`, after 2,000
values in another partition had ruled that out.

**Found by** an independent test of keys and `dedupe`.

**Cause.** The topic's findings could only make a deletion wait, since a rebuild does not have them.

**Fix.** A partition without values that cannot tell by itself takes them for its own. Its checkpoint keeps them, as it keeps those of a first value.
It still waits if the key is also plain text that names another row, since someone may have typed it.

**Test.** The script of this name.

**Cost.** From then on, as in any partition with values, a stray key in another partition does not stop its deletions.

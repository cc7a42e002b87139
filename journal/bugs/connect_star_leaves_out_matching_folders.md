# A star left out the folders that it matched

**How it showed.** `events/*/` loaded only the files beside them.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The pattern was held against whole keys.

**Fix.** A folder that matches stands for its files, and a last slash matches only folders, as in a shell.

**Test.** The script of this name.

**Cost.** Not measured.

# Deleting old time brought a key's old row back

**How it showed.** A paid order was open again after the next load of its folder.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The deletion made the table forget the old object, whose row then won as the latest change.

**Fix.** In a table with a key, only emptying or replacing the whole table frees its objects: see `Table::frees_objects`.

**Test.** The script of this name.

**Cost.** Not measured.

# Order of reading still decides a deletion

**How it showed.** A row, its deletion and a later row give another result if the second partition is read first.

**Found by** an independent check of the fixes.

**Cause.** By reading: `Winner::after` in crates/scan/src/winners/mod.rs keeps one rank. An equal version replaces a row that was logged later, and the deletion
then takes both. A row that follows a deletion erases the memory of it.

**Fix.** A `Rank` keeps the key's latest record without a value apart from the winner's own timestamp, and later rows inherit it. A base stores it as a deletion
at the lowest version, beside the row. An equal version that Kafka logged earlier no longer replaces a row.

**Test.** The script of this name.

**Cost.** A replay reserves 408 bytes for a change instead of 304, and looks up a base's deletions for keys that have rows too. The time was not measured.

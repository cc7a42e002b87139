# A rollback let an Iceberg table load twice

**How it showed.** Compacted files were added to the rows that they hold.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A load after the replacement went on vouching for the rows that the rollback brought back.

**Fix.** The rollback is refused if a later load's markers differ from those of the rows that would return.

**Test.** The script of this name.

**Cost.** Not measured.

# A renamed column of Kafka's key loaded as null

**How it showed.** The same files gave nulls after the rename.

**Found by** an independent test of the loads.

**Cause.** In a file, such a column reads its present name.

**Fix.** A load is refused if a column's field is absent while the file has an unread field with one of the column's former names.

**Test.** The script of this name.

**Cost.** Not measured.

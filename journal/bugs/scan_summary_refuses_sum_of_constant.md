# A summary could not have SUM(1)

**How it showed.** It was refused because there is no column "1".

**Found by** the independent search for bugs at 92073b48.

**Cause.** Any single word was taken for a column's name.

**Fix.** A number, a boolean or null is compiled as SQL, unless the table has such a column.

**Test.** The script of this name.

**Cost.** None.

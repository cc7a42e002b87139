# ANY before JOIN was taken for an alias

**How it showed.** Rows counted once for each match.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The dialect does not reserve the word.

**Fix.** `ANY` and `ALL` are refused as a table's alias without `AS` or quotes.

**Test.** The script of this name.

**Cost.** Such an alias needs `AS`.

# Explore dropped the filter of a renamed column

**How it showed.** After a rename, a shared link to the 3 events of one town showed all 10, without a word.

**Found by** a tester of the console.

**Cause.** Explore looked for filters only under the names of the table's present columns.

**Fix.** An address with any other filter shows no numbers. It names the column, and offers to go on without that filter.

**Test.** The script.

**Cost.** None.

# UNNEST copied an array for each of its elements

**How it showed.** One array of 10,000 numbers made even a count `too_large`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Pushdown runs after unused columns are dropped, and left the array's text below the operator.

**Fix.** `blank_below_unnests` makes null of each column there that nothing above reads.

**Test.** The script of this name.

**Cost.** One walk of the plan. Not measured. A query that selects the array beside its elements still needs the copies.

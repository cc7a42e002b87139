# A string column of CSV lost `NA` and its spaces to another column

**How it showed.** Beside an array column or a path that read the same field, a string column got null for `NA` and `""`, and trimmed text.

**Found by** a tester of the clients and of loads.

**Cause.** A cell becomes one value of JSON for all columns, and the array's reading won.

**Fix.** The load is refused at a cell that the two would read differently.

**Test.** The script.

**Cost.** A new refusal.

# TSV whose header had as many commas as tabs was split at the commas

**How it showed.** With `--fixed-time`, a file with the columns `city` and `lat,lon` was loaded with a city and its latitude in one cell.

**Found by** a lead from the tests of clients.

**Cause.** The delimiter with the most cells in the header won, and the comma won a tie. The file's name did not count.

**Fix.** Tabs win in a `.tsv` file, and a tie in any other unless they only align the names. Quoted tabs do not count. A tie of commas with semicolons or bars still goes to the comma.

**Test.** `testing/bugs/cases/input_tsv_is_split_at_commas.yaml`.

**Cost.** A file with commas whose unquoted names have tabs may now be split at those.

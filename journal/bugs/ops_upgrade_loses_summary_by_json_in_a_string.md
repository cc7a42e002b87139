# An upgrade lost the summaries by JSON in a string

**How it showed.** A dashboard by `JSON_VALUE` of a string got `rows_gone` for all days that 0.4.0 had rolled up.

**Found by** an independent test of the fixes.

**Cause.** It came with the fix of `known_parse_json_rounds_long_numbers`, which made that text compile to a new function.

**Fix.** Until the upgrade is finished, such texts compile as in 0.4.0. After it, a query that gets `rows_gone` is planned once more with
0.4.0's functions for parsing JSON, for its equality and for templates. It then rounds long numbers and heeds offsets as those summaries
did. An order of two JSON values is left out of that, since 0.4.0 got it wrong for ordinary numbers. There the error quotes the text that
reads the summary.

**Test.** The script of this name.

**Cost.** A query that ends in `rows_gone` is planned once more. Not measured.

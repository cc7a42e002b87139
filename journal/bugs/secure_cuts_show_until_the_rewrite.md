# Sums showed hidden values until the files were rewritten

**How it showed.** Under a row filter, twin tables gave the sums 1e16 and 1.0000000000000002e16.

**Found by** a review of [the first fix](secure_files_are_cut_at_hidden_values.md).

**Cause.** The rows of one file were added up together, and files are cut at values that follow from all rows.

**Fix.** Under a row filter, sums of doubles and moments are exact until their end, and do not come from summaries while the rows exist.
[The options](../tenants.md#answers-that-do-not-depend-on-files). Nodes of 0.4.0 cannot do that, so it begins at `baton upgrade finish`.

**Test.** The script of this name. Also the unit tests of `scan/src/sketch/exact.rs`.

**Cost.** Such a sum takes 48 bytes for each group instead of 8, and is added row by row. A tenant's query that a summary answered now reads its raw rows, cold ones too.
The time was not measured.

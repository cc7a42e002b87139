# A string column with an `as` lost `NA` and its spaces to another column

**How it showed.** Beside an array, a path or a long that read the same field of CSV, it got null for `NA` and `""`, and trimmed text.

**Found by** a review of the fix for [input_csv_string_changed_by_other_column](input_csv_string_changed_by_other_column.md).

**Cause.** That fix passed over columns with an `as`.

**Fix.** They count, if their `as` reads their field.

**Test.** The script.

**Cost.** Such a load is refused, as it is without the `as`.

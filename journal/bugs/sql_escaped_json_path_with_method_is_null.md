# A JSON path with a method gave null in other quotes

**How it showed.** `JSON_VALUE(j, U&'$.a.size()')` gave null.

**Found by** a review of [the fix for computed paths](sql_computed_json_path_with_method_is_null.md).

**Cause.** The check of the text knew only plain quotes, and the check of computed paths left out every literal.

**Fix.** The check of the text now reads every kind of string.

**Test.** The script.

**Cost.** Such a path is refused.

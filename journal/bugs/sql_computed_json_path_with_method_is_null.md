# A computed JSON path with a method gave null

**How it showed.** `JSON_VALUE(j, '$.a' || '.size()')` was null, and so was that path from a column. Written out, it is refused.

**Found by** a review of the fix for written paths.

**Cause.** Only literals were checked, and the parser of paths takes `size()` for a member's name.

**Fix.** `json_checked_path` checks a computed path. One that differs by row passes if the row has such a member, since `JSON_PATHS` writes such names
without brackets. Stored expressions keep their meaning.

**Test.** The script.

**Cost.** `'$.' || name` now fails in a row that lacks a member with a name like `a - b`; brackets avoid that. Until an upgrade is finished, the broker
computes calls whose path differs by row, and new deletions cannot have one.

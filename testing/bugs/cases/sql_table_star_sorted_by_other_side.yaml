# `SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id` sorts by `t.id`, and not by the `id` of its result.
#
# Promise: standard SQL, in which a bare name in `ORDER BY` is first a column of the result. 0.3.0 sorted by that.
# Cause: crates/sql/src/resolve/input_names.rs, `output_first`, does not see the columns of `w.*`, and so takes the merged column.
# Right: the order of `ORDER BY w.id`.

- create: t
  columns: {id: long}
  rows: [{__time: 86400000, id: 1}, {__time: 86400000, id: 2}]
- create: w
  columns: {id: long}
  rows: [{__time: 86400000, id: 2}]
- control:
    SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY w.id NULLS LAST LIMIT 1: [["1970-01-02T00:00:00.000Z", 2]]
  right:
    SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id NULLS LAST LIMIT 1: [["1970-01-02T00:00:00.000Z", 2]]
    # Inside an expression the name is the merged column.
    SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id + 0 NULLS LAST LIMIT 1: [[null, null]]
    SELECT w.id FROM t LEFT JOIN w USING (id) ORDER BY id + 0 NULLS LAST LIMIT 1: [[null]]

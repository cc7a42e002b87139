# In a subquery's `ON`, a bare name that two of its tables share can be read from the outer query.
#
# That happens if the `ON` is within brackets, if a table that is joined later has the name too, or if the name is ambiguous.
# Promise: standard SQL, in which a name belongs to the nearest query that has it. 0.3.0 refused these queries.
# Cause: crates/sql/src/resolve/input_names.rs, `qualify_select`, visits only the outermost joins, and knows only the columns of the whole `FROM`.
# Right: the answer that `u.id` gives, or a refusal. An ambiguous name is refused.

- for: {table: [t, u, w]}
  create: <table>
  columns: {id: long}
  rows: [{__time: 86400000, id: 1}, {__time: 86400000, id: 2}]
- let:
    query: SELECT q.id FROM t q WHERE EXISTS (SELECT 1 FROM <from>) ORDER BY 1
    joins: u JOIN w USING (id) JOIN (SELECT 2 AS n) y ON <id> = n
- for: {from: [(<joins>) CROSS JOIN (SELECT 1 AS one) p, <joins> JOIN t ON t.id = u.id]}
  do:
    - {let: {id: u.id}, in_order: true, control: {<query>: [[1], [2]]}}
    - {let: {id: id}, in_order: true, right_or_refused: {<query>: [[1], [2]]}}
- {let: {from: u JOIN w ON id = 2}, refused: [<query>]}
- right:
    SELECT COUNT(*) FROM u JOIN (SELECT 2 AS n) y ON id = n, (SELECT id FROM t): [[2]]

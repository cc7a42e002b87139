# In a subquery, an ambiguous name in the `ON` of a join with an alias is read from the outer query, where it should be refused.
#
# Promise: standard SQL, in which a name belongs to the nearest query that has it.
# Cause: crates/sql/src/resolve/input_names.rs, `qualify_joins`, does not enter brackets that have an alias.
# Right: a refusal.

- for: {table: [t, u, w]}
  create: <table>
  columns: {id: long}
  rows: [{__time: 86400000, id: 1}, {__time: 86400000, id: 2}]
- refused:
    - SELECT q.id FROM t q WHERE EXISTS (SELECT 1 FROM (u JOIN w ON id = 2) g)

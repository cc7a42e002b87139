# `'Q' || n + 1` and `n + 1 || '%'` are silently null, and `year || month + 1` is another number: `||` binds like `*`.
#
# Promise: README, never silently wrong. No page says how `||` binds. PostgreSQL and DuckDB do the arithmetic first, and PostgreSQL's clients
# send such queries. (Calcite binds it as Baton does.)
# Cause: crates/sql/src/parse/mod.rs, the dialect `Baton`, keeps the parser's precedence, in which `||` is on the level of `*`. The joined string is
# then an operand of arithmetic, and crates/sql/src/conversions.rs, `Converter::convert`, reads a string that is no number as null.
# Right: the answers of the controls, or a refusal that asks for brackets, as a boolean's `||` within a comparison gets.

- create: t
  columns: {n: long}
  rows: [{__time: "2024-03-01", n: 4}]
- control:
    SELECT 'Q' || (n + 1) FROM t: [[Q5]]
    SELECT (100 - n) || '%' FROM t: [[96%]]
    SELECT (n * 10) || '-' || (n * 10 + 9) FROM t: [["40-49"]]
    SELECT '2024' || (n * 3) FROM t: [["202412"]]
  right_or_refused:
    SELECT 'Q' || n + 1 FROM t: [[Q5]]
    SELECT 100 - n || '%' FROM t: [[96%]]
    SELECT n * 10 || '-' || n * 10 + 9 FROM t: [["40-49"]]
    SELECT '2024' || n * 3 FROM t: [["202412"]]

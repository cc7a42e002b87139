# One quoted number or string parameter makes a CASE or a UNION of numbers text: MAX(CASE WHEN paid THEN n ELSE '0' END) of 9 and 100 is 9.
#
# Promise: README, never silently wrong. docs/reference/sql.md, Types, reads a literal such as '0' as a number in COALESCE and its like, and
# lists no conversion of a CASE's or a UNION's numbers to text. PostgreSQL gives the answers of the controls.
# Cause: crates/sql/src/conversions.rs, `plan_scalar`, tests `spells_number` only for COALESCE, NULLIF, GREATEST and LEAST. comparisons.rs converts
# only what a CASE compares. So the results of a CASE, and the columns of a UNION, get DataFusion's common type, which is the string.
# Right: the answers of the controls, or refusals.

- create: t
  columns: {n: long, price: double, paid: boolean}
  rows:
    - {__time: "2024-03-01", n: 7, price: 0.75, paid: false}
    - {__time: "2024-03-01", n: 8, price: 0.75, paid: true}
    - {__time: "2024-03-01", n: 100, price: 0.75, paid: true}
    - {__time: "2024-03-01", n: 9, paid: true}
- for:
    query number:
      SELECT MAX(CASE WHEN paid THEN n ELSE <zero> END) FROM t: 100
      SELECT CASE WHEN paid THEN n ELSE <zero> END AS x FROM t ORDER BY x DESC LIMIT 1: 100
      SELECT COUNT(*) FROM t WHERE CASE WHEN paid THEN n ELSE <zero> END > '50': 1
      SELECT COUNT(*) FROM t WHERE CASE WHEN paid THEN price ELSE <zero> END * 100 > 50: 2
      SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT <zero>) u: 100
      SELECT MAX(COALESCE(n, <zero>)) FROM t: 100
  do:
    - {let: {zero: 0}, control: {<query>: [[<number>]]}}
    - for: {zero parameters: {"'0'": [], "?": ["0"]}}
      with: {parameters: <parameters>}
      right_or_refused: {<query>: [[<number>]]}

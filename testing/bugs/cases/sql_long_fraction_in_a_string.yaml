# A string whose fraction is too fine for a double compares with a long as if it had none: '1.0000000000000000001' = 1.
#
# Promise: docs/reference/sql.md, "Compared with a number, a string column is read as a number, with all its digits."
# Cause: crates/sql/src/conversions.rs, `compare`, uses the released functions, which go through a double, unless the long is large or varies.
# Right: such a string lies between two longs, and equals neither.

- let: {above: "1.0000000000000000001", below: "0.99999999999999999999", large: "9223372036854775806.5"}
- create: t
  columns: {s: string}
  rows: [{__time: 1700000000000, s: "1.5"}, {__time: 1700000000000, s: <above>}, {__time: 1700000000000, s: <below>}, {__time: 1700000000000, s: <large>}]
- right:
    SELECT s FROM t WHERE s > 1 AND s <> 1: [["1.5"], [<above>], [<large>]]
    SELECT s FROM t WHERE s < 1 AND s NOT IN (1, 2): [[<below>]]
    SELECT s FROM t WHERE s < 9223372036854775807: [["1.5"], [<above>], [<below>], [<large>]]

# `day = ANY(?)` with a list of dates or times matches no row, and `<> ALL(?)` every row, though `IN (?, ?)` with the same values works.
#
# Promise: docs/reference/api.md, "A parameter may be a list, which is an array"; sql.md, parameters "may stand wherever a literal may";
# arrays-and-json.md, "`x = ANY(a)` and `x <> ALL(a)` test a value". Over HTTP a list can only have times as strings.
# Cause: crates/sql/src/typing/nested/syntax.rs:151 makes an IN list only of an array that is written out, and runs before parameters are filled in
# (crates/sql/src/rewrite/mod.rs:92). The rest goes to `any_equals`, where crates/sql/src/typing/nested/typed.rs:25-45 turns a time into its milliseconds and
# then both sides into text. So '1710028800000' is compared with '2024-03-10'. Numbers against strings are compared as text in the same way.
# A cast to TIMESTAMP ARRAY or DATE ARRAY does not help, since it makes every element null.
# Right: the answer of IN, or a refusal.

- create: t
  columns: {day: date, price: double}
  rows:
    - {__time: "2024-03-10T07:00:00Z", day: "2024-03-10", price: 10}
    - {__time: "2024-03-11T07:00:00Z", day: "2024-03-11", price: 11}
    - {__time: "2024-03-12T07:00:00Z", day: "2024-03-12", price: 12}
- let: {days: ["2024-03-10", "2024-03-11"], times: ["2024-03-10T07:00:00Z"]}
- for:
    condition values count: [["day IN (?, ?)", <days>, 2], ["day = ANY(ARRAY[?, ?])", <days>, 2], ["price IN (?)", ["10"], 1]]
  with: {parameters: <values>}
  control: {SELECT COUNT(*) FROM t WHERE <condition>: [[<count>]]}
- for:
    condition values count:
      - ["day = ANY(?)", <days>, 2]
      - ["day = ANY(CAST(? AS DATE ARRAY))", <days>, 2]
      - ["SCALAR_IN_ARRAY(day, ?)", <days>, 2]
      - ["__time = ANY(?)", <times>, 1]
      - ["__time <> ALL(?)", <times>, 2]
      - ["price = ANY(?)", ["10"], 1]
  with: {parameters: [<values>]}
  right_or_refused: {SELECT COUNT(*) FROM t WHERE <condition>: [[<count>]]}

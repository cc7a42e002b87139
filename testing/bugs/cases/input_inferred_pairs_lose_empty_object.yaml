# An inferred list of keys and values stores `{}` as null, and takes a wrapper off a value that only looks like OpenTelemetry's.
#
# Promise: README, never silently wrong.
# Cause: inference names any such list in `key_value_lists`, and crates/decode/src/key_values.rs reads all of those as OpenTelemetry's.
# Right: the value is kept. A list that is OpenTelemetry's still becomes an object.

- for:
    table a b: [[control, {intValue: "7"}, {}], [empty, 1, {}], [alike, 1, {intValue: "007"}]]
  load: <table>
  rows: [{__time: 1700000000000, x: [{key: a, value: <a>}, {key: b, value: <b>}]}]
- control:
    SELECT x FROM control: [[{a: 7, b: null}]]
  right:
    SELECT x FROM empty: [[[{key: a, value: 1}, {key: b, value: {}}]]]
    SELECT x FROM alike: [[[{key: a, value: 1}, {key: b, value: {intValue: "007"}}]]]

# An inferred list of keys and values stores `{"arrayValue": [1, 2]}` as `[]`.
#
# Promise: README, never silently wrong.
# Cause: `PairValue::of` in import/src/infer/profile.rs takes any lone member of that name for OpenTelemetry's wrapper, and decode/src/key_values.rs makes
# an empty array of one that has no `values`.
# Right: the elements are kept, as in the control, which has OpenTelemetry's form.

- load: control
  rows: [{__time: 1700000000000, x: [{key: a, value: {arrayValue: {values: [{intValue: "77"}]}}}]}]
- control: {SELECT x FROM control: [[{a: [77]}]]}
- for: {number value: {0: {arrayValue: [77]}, 1: {array_value: ["77"]}, 2: {kvlistValue: {b: 77}}}}
  do:
    - load: t<number>
      rows: [{__time: 1700000000000, x: [{key: a, value: <value>}]}]
    - create: declared<number>
      columns: {x: json}
      settings: {source: {key_value_lists: [x]}}
      flags: [--holds, events]
      rows: [{__time: 1700000000000, x: [{key: a, value: <value>}]}]
    - right:
        SELECT x FROM t<number>: [[[{key: a, value: <value>}]]]
        SELECT x FROM declared<number>: [[{a: <value>}]]

# An inferred list of keys and values stores `{"kvlistValue": {"values": [["b", 77]]}}` as `{}`.
#
# Promise: README, never silently wrong.
# Cause: `PairValue::of` in import/src/infer/profile.rs parsed each inner pair into a struct, which serde also fills from an array. The decoder
# leaves out a pair that is no object.
# Right: the value is kept, as in the control, which has OpenTelemetry's form.

- load: control
  rows: [{__time: 1700000000000, x: [{key: a, value: {kvlistValue: {values: [{key: b, value: 77}]}}}]}]
- load: t
  rows: [{__time: 1700000000000, x: [{key: a, value: {kvlistValue: {values: [[b, 77]]}}}]}]
- load: outer
  rows: [{__time: 1700000000000, x: [{key: a, value: 1}, [b, 77]]}]
- control:
    SELECT x FROM control: [[{a: {b: 77}}]]
  right:
    SELECT x FROM t: [[[{key: a, value: {kvlistValue: {values: [[b, 77]]}}}]]]
    SELECT x FROM "outer": [[[{key: a, value: 1}, [b, 77]]]]

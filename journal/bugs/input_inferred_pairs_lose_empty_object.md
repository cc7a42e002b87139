# An inferred list of keys and values made null of `{}`

**How it showed.** `[{"key": "a", "value": 1}, {"key": "b", "value": {}}]` was stored as `{"a": 1, "b": null}`.

**Found by** a review of the fixes to inference.

**Cause.** Inference named any such list in `key_value_lists`. Those are read as OpenTelemetry writes them, where `{}` is no value.

**Fix.** A list becomes an object only if its values are all plain, or all OpenTelemetry's with at least one wrapper. Any other stays an array.

**Test.** The script, and `an_array_loses_neither_elements_nor_digits`.

**Cost.** None.

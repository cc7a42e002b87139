# A list of keys and values emptied what looked like a wrapper

**How it showed.** `{"key": "a", "value": {"arrayValue": [77]}}` was stored as `{"a": []}`.

**Found by** a review of the fix for `input_inferred_pairs_lose_empty_object`.

**Cause.** OpenTelemetry's wrappers were known by their names alone, and one without `values` was empty.

**Fix.** The newest decoding keeps such a value as it is. Inference leaves a list an array if any wrapper in it, however deep, would lose something.

**Test.** The script, and `an_array_loses_neither_elements_nor_digits`.

**Cost.** None.

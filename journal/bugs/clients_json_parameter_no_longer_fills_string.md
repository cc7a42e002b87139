# A JSON parameter no longer filled a string

**How it showed.** It was refused, and reordered with a cast, since the fix of `writes_json_parameter_is_refused_for_json`.

**Found by** an independent test of the fixes for clients.

**Cause.** It always got a cast to JSON.

**Fix.** It stays text where it goes into a string column, or is cast to text.

**Test.** The script of this name.

**Cost.** Not measured.

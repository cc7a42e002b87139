# A whole float4 parameter changed

**How it showed.** 1073741824 became 1073741800, since the fix of `leads_float4_parameter_matches_no_row`.

**Found by** an independent test of the fixes for clients.

**Cause.** Its shortest digits are not all its digits.

**Fix.** A whole number that fits a long keeps its value.

**Test.** The script of this name.

**Cost.** Not measured.

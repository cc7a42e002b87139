# Two JSON strings were neither less, equal nor greater

**How it showed.** So it was for `"1.10"` and `"1.1"`.

**Found by** an independent test of the fixes.

**Cause.** It came with the fix of `again_two_json_numbers_compare_as_text`. The order took them for one number, and equality for two
strings.

**Fix.** The sort key ends with the key of equality. Since the text can then be taken from it again, `GREATEST` and `LEAST` go by it too.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** Not measured.

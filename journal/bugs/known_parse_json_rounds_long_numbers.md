# PARSE_JSON rounded long numbers

**How it showed.** Two ids of 22 digits became one, and neither equalled what a `json` column stores.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the decoder had the rule that makes a string of such a number.

**Fix.** The rule is now in `types/src/json/long_numbers.rs`. SQL compiles to the new functions `parse_exact_json` and
`try_parse_exact_json`, also for a cast and for `JSON_VALUE` of a string. Stored expressions keep the old ones, since a lost tail must be
rebuilt with the same rows.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** One more pass over each text. Not measured. For stored summaries, see `ops_upgrade_loses_summary_by_json_in_a_string`.

# A parameter beside JSON is a number in all its uses

**How it showed.** `code = $1 OR JSON_VALUE(...) > $1` with `7` also found the code `007`, and `LIKE $1` was refused. 0.4.0 answers those cases rightly.

**Found by** an independent test of the fixes for JSON values and parameters.

**Cause.** [The fix for such comparisons](clients_json_value_beside_untyped_number_is_compared_as_text.md) binds the whole parameter as a number (`api/src/postgres/session/mod.rs`).

**Fix.** None has been tried. Each use needs a reading of its own. Leaving a parameter with other uses as text would bring the former wrong answer back for it.
The earlier fix stays, since a parameter with only that use is commoner.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

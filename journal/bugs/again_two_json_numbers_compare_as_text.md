# Two JSON numbers were compared as texts

**How it showed.** A price of 9 was above a floor of 10.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A `JSON_VALUE` was read as a number only beside a number.

**Fix.** `sql/src/typing/json_scalars.rs` compares keys of the two values, in operators, `BETWEEN`, `CASE`, `IN`, `ANY` and `ALL`. Numbers
go by all their digits, and come before other strings. `1` equals `1.0`, but `"007"` does not equal `"7"`, since ids are joined that way.
Reading both as doubles was turned down, since it would end comparisons of strings. Druid's route keeps Druid's answer.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** A call for each side, and a join on such values gets its keys through it. Not measured.

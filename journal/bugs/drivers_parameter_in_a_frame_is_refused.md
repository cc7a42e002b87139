# A parameter in a window's frame was refused

**How it showed.** `ROWS $1 PRECEDING` failed with a cast, or without a type.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The planner takes only a number there, and a description has none.

**Fix.** It is an `int8`, and its value is written into the text.

**Test.** The script of this name, and `drivers_parameters_agree_with_postgresql`.

**Cost.** Not measured.

# Sound statements were refused

**How it showed.** 10^16 did not go into a `double`, nor `ARRAY[]` into a `long[]`, and a view could not name only its first columns. Two
orders by an input that an alias hides failed too.

**Found by** an independent test of the clients.

**Cause.** A long was judged by its size, an empty array was taken for one of strings, and a view's list of names was passed on as it was.

**Fix.** A long must only survive the conversion, an array without values fits every array column, and the query's own names complete the
list. The orders were mended in the planner.

**Test.** The script of this name.

**Cost.** Not measured.

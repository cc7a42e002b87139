# A list inside `ANY(ARRAY[...])` kept only its first element

**How it showed.** `n = ANY(ARRAY[$1])` with the list 1, 10, 100 matched only 1. An interval there was null. 0.3.0 has it too.

**Found by** a comparison of clients' queries with PostgreSQL.

**Cause.** `crates/api/src/postgres/arguments.rs` copied the text between the brackets into an `IN`, and so never wrote out its parameters.

**Fix.** An item that is a list gives all its elements, and intervals are written out. An item with a list deeper inside is left to the engine.

**Test.** `testing/bugs/repro/front_list_inside_any_array_keeps_first_element.py`.

**Cost.** None.

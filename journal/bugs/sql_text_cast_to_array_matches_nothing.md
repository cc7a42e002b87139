# A text in braces that was cast twice matched nothing

**How it showed.** `s = ANY('{a,b}'::text::text[])` gave no rows, and so did the same with a parameter.

**Found by** a comparison of clients' queries with PostgreSQL.

**Cause.** Under the first cast the string was no literal any more, and so counted as an array of one.

**Fix.** `crates/sql/src/typing/nested/syntax.rs` leaves out the casts to text of such a string, or of a parameter, under a cast to an array. Stored conditions keep their meaning.

**Test.** `testing/bugs/cases/sql_text_cast_to_array_matches_nothing.yaml`.

**Cost.** None. A string from a column or a function is still an array of one, whatever it spells.

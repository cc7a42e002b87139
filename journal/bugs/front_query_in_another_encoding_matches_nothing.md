# A query that was not UTF-8 ran with its accents replaced

**How it showed.** With psql and a file in Latin-1, `city = 'São Paulo'` counted no rows, and `<>` all. 0.3.0 has it too.

**Found by** a comparison of real clients with PostgreSQL.

**Cause.** pgwire decodes a message's strings with `from_utf8_lossy`.

**Fix.** `Link::receive` looks at the bytes of `Query`, `Parse` and `Bind` first. If the query or a name is not UTF-8, the statement fails, and the session goes on.

**Test.** `testing/bugs/repro/front_query_in_another_encoding_matches_nothing.py`.

**Cost.** Such bytes are also refused in a comment, as by PostgreSQL under UTF8. Other encodings are not converted. One more pass over each query's text.

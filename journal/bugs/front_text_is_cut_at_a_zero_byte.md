# psql cut strings at a zero byte

**How it showed.** `user\0ann` and `user\0bob` both showed as `user`.

**Found by** the check of the clients against the promises.

**Cause.** The bytes were sent as they are, though PostgreSQL's text format has no zero bytes.

**Fix.** Such a value is an error in the text format. The message names `TO_JSON_STRING`. Binary values and `COPY` have lengths, and
are as before.

**Test.** The script.

**Cost.** Drivers that read such text whole, such as psycopg 3, now get the error too.

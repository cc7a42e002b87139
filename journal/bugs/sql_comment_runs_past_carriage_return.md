# A comment ran past a carriage return

**How it showed.** In SQL whose lines end in a lone CR, a `--` comment took the next lines with it. A query lost its `WHERE`, and a
deletion a condition.

**Found by** the check of the clients against the promises.

**Cause.** The tokenizer ends such a comment only at LF. So did the two splitters of statements, of PostgreSQL's protocol and of `baton
sql`.

**Fix.** The parser refuses a comment that goes on after a CR. Ending it there would have changed the meaning of texts in table files.
The splitters share `types/src/comments.rs`, and end it at the CR, so they no longer trim a clause away.

**Test.** The script, and a test in `comments.rs`.

**Cost.** Such SQL is refused. So is an update of a table whose file has such a comment, until that is taken out. What is stored keeps
its meaning.

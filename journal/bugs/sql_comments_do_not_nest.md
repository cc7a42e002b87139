# Part of a nested comment was run

**How it showed.** `/* a /* b */ WHERE x -- */` is one comment in PostgreSQL. Baton ran the `WHERE`.

**Found by** the check of the clients against the promises.

**Cause.** Comments did not nest. They do not in Druid either.

**Fix.** A comment that would end later if comments nested is refused. If it would then never end, as in `/* /api/* */`, only Druid's
reading exists, and it stays. The splitters of statements go by the same rule.

**Test.** The script, and a test in `types/src/comments.rs`.

**Cost.** A comment with `/*` is refused if a later `*/` closes it, even one in a string. Most nested comments were syntax errors
before.

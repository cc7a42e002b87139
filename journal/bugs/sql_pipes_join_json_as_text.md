# `||` joined JSON as text

**How it showed.** `j || '{"b": 2}'` gave both texts end to end. PostgreSQL merges the objects.

**Found by** the check of the clients against the promises.

**Cause.** `||` became `CONCAT` for any operands.

**Fix.** It is refused between JSON and JSON, or a string that spells JSON. `JSON_MERGE` merges.

**Test.** The script.

**Cost.** That refusal. Over PostgreSQL's protocol a parameter counts as JSON there, so write `j::text || $1`.

# Replacing a user's token took away its subjects' results

**How it showed.** A subject's kept result got "your rights have changed", although no right had.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Caller::rights_tag` hashed the user's `token_hash` too.

**Fix.** For a subject, the tag has the user's mark in its place, which outlasts tokens but not the user.

**Test.** The script of this name.

**Cost.** Kept results need format 10 for it. Speed not measured.

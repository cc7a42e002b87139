# A cast inside a cast gave no type

**How it showed.** SQLAlchemy with asyncpg could not divide by a number.

**Found by** the independent search for bugs at 92073b48.

**Cause.** After `CAST(`, only `AS` was looked for.

**Fix.** `::` is looked for first.

**Test.** The script of this name.

**Cost.** Not measured.

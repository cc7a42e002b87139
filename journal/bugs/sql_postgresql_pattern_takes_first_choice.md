# PostgreSQL's patterns took the first choice

**How it showed.** `SUBSTRING(url FROM '^(http|https)')` grouped `https` as `http`. So did `REGEXP_REPLACE` with flags.

**Found by** a later independent test of the clients and connectors.

**Cause.** Both forms ran Java's search, which takes the first way that succeeds. PostgreSQL takes the longest match, and then divides it among the
groups by the same rule.

**Fix.** Two new functions follow PostgreSQL's rules (`sql/src/functions/postgres_match.rs`). The longest match alone would not do: `(http|https).*`
has the same length either way. No maintained library has those rules for groups, so each piece of the pattern is compiled by itself, and the match is
cut where both sides match. Of 2,500 random patterns on six texts each, two first differed from PostgreSQL 15, both by `{1,1}?`. That is mended.

A greedy pattern in which the next character always decides keeps the old functions, and so its summaries. Others change at `upgrade finish`. Days
that 0.4.0 has rolled up keep its meaning.

A computed pattern got its classes by replacing text, so `[:alpha:]` outside brackets became a class too. It is now parsed, as a literal is.

**Test.** The script of this name, and `cases/functions.txt`.

**Cost.** An ambiguous pattern takes further searches for each group, at worst quadratic in the length of the match.

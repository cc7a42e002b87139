# A counted named class was refused after the upgrade

**How it showed.** A view of 0.4.0 with `REGEXP_REPLACE(url, '[[:alnum:]]{24}', ':id', 'g')` failed.

**Found by** an independent test of queries.

**Cause.** With Unicode's classes the program passed its limit. Stand-ins for each kind of character were written in SQL, and so served only a search
with a plain literal.

**Fix.** That rewrite is gone. The compiler itself works out the kinds that a pattern tells apart, if it is too large otherwise
(`sql/src/functions/alphabet.rs`). Stand-ins keep their length, so every function can use them. Until `upgrade finish`, such a pattern and any
computed one keep the classes of 0.4.0.

**Test.** The script of this name.

**Cost.** Such a pattern is compiled twice, and a text beyond ASCII is copied.

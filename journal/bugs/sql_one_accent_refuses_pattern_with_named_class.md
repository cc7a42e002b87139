# One accent refuses pattern with named class

**How it showed.** `name ~ '^[[:alnum:]_]{3,30}$'`, which 0.4.0 answers, fails as "too large" once any row has a character beyond ASCII.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs gives such a row the pattern with Unicode's classes, although it
knows that this one does not compile.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

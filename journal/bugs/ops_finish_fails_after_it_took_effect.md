# The finish of an upgrade gave a 400 after it had raised the format

**How it showed.** The restated summaries brought a table beyond 64. The operator read a refusal, but could not go back.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The format was committed before any table was looked at.

**Fix.** All restatements are worked out and validated first, and a failure then changes nothing. One after the format was raised is
`outcome_unknown`, and says to repeat the finish. One commit for everything was turned down, since many tables' files exceed the limit on a change.

**Test.** The script of this name.

**Cost.** The finish compiles each summary twice. A table that cannot be restated now holds the whole finish up.

# A key that was cast to milliseconds rejected events

**How it showed.** A key of `CAST(text AS TIMESTAMP(3))` rejected every event with microseconds. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** That cast compiles as any other to a timestamp, so the key saw the text's finer digits.

**Fix.** A formula that ends in this cast is compiled inside a `DATE_TRUNC`. Changing the cast everywhere was rejected, since stored summaries would no longer match.

**Test.** The script of this name.

**Cost.** Such a cast deeper in a formula, as in a `COALESCE`, still passes the digits on.

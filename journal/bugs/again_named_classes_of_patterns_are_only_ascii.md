# Named classes were only ASCII in PostgreSQL's patterns

**How it showed.** München was cleaned to Mnchen.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The regex engine's named classes are ASCII.

**Fix.** PostgreSQL's three forms rewrite them to Unicode's, in a literal by its syntax tree, and in a computed pattern by its text. Changing the
functions was turned down, since Java's classes and stored expressions use them.

**Test.** The script of this name.

**Cost.** Larger automata for such patterns. Not measured. A summary with one has a new meaning after the finish.

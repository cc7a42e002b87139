# An upgrade broke views with names that are now refused

**How it showed.** A view of 0.4.0 failed if it used a name that its subquery has twice, or the name of a table inside a subquery without an
alias.

**Found by** an independent test of the fixes.

**Cause.** It came with the private aliases and the check for ambiguous names, which applied to stored texts too.

**Fix.** A view in which a column is not found is resolved again by 0.4.0's rules. No new view can have such names, since it is checked as a
query when it is made.

**Test.** The script of this name.

**Cost.** Such a view is resolved twice, and keeps the mistakes of those rules until it is replaced. Not measured.

# JSON_VALUE beside a number without a type was compared as text

**How it showed.** With node-postgres, `JSON_VALUE(ext, '$.tmax') > $1` of 100 also counted 20 and 90.

**Found by** an independent test of the drivers.

**Cause.** A parameter beside a string is text, and that driver sends numbers as text without a type.

**Fix.** The planner names the undeclared parameters that are ordered against a JSON scalar. Each is bound as a number if it is written as JSON writes one.
Describing it as `numeric` was turned down, since that would refuse dates and names. An equality still compares text, so that `'7'` does not find `'007'`.

**Test.** The script of this name.

**Cost.** A string of digits that is to be ordered as text needs `$1::text`.

# A claimed local midnight was not that day beside a date

**How it showed.** With `due > CLAIM('day')` and the claim `2027-01-05T00:00:00+02:00`, a tenant saw a day too many.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The claim took the stored type of the other side, which for a date is a timestamp.

**Fix.** The claim takes the type `date` from a column or an expression of that type, and is read by the rule for literals: a midnight loses its
offset. A grant of 0.4.0 gets that for a column at once, and for an expression once it is given again.

**Test.** The script of this name.

**Cost.** Not measured.

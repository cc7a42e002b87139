# Forgotten rows passed a row filter

**How it showed.** After `--forget customer`, a user with the filter `customer IS NULL OR customer <> 'vip'` saw the rolled-up rows of `vip`.

**Found by** a tester of rare uses.

**Cause.** Forgetting makes a column null, and did not look at the row filters.

**Fix.** Such a deletion of closed days is refused, in a dry run too, if the nulls may make a row filter hold where it did not. Filters such as
`customer = 'a'` and `customer <> 'b'` cannot, and do not stand in the way.

**Test.** The script.

**Cost.** A new refusal. It also meets a filter that has the column inside a function, and a deletion of rows that the user could see anyway. An admin
then changes the grant first.

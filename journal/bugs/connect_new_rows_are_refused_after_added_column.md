# New rows were refused as repeats after an added column

**How it showed.** A loaded object left its folder, and the table got a column. An object with other ids of the same date was then refused. 0.4.0 loads it.

**Found by** an independent test of the check for compacted objects.

**Cause.** Once the columns differed, only the rows' times were compared.

**Fix.** [The files' own records are compared](connect_compaction_after_changed_expression_counts_twice.md), and times alone never are.

**Test.** The script of this name.

**Cost.** See there.

# A takeover that was interrupted at its last question cut the catalog at a gap

**How it showed.** With one commit missing, an operator pressed Ctrl-C at the second question, put the commit back, and took over again. That run
named no gap, and 40 of 80 loaded rows were gone.

**Found by** a tester of the operator's tools, in an attack on [the fix for a refused takeover](refused_takeover_cuts_the_catalog.md).

**Cause.** The later commits were moved aside so that the catalog could be read, and only a run that lived on put them back.

**Fix.** The catalog is read up to the gap with everything in place (`Gap::commits_before`). The commits are moved only after the last question,
so there is nothing to put back.

**Test.** `testing/bugs/repro/durable_takeover_interrupted_at_prompt_cuts_catalog.py`.

**Cost.** None.

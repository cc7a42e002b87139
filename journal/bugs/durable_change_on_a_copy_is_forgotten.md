# A change that was confirmed on a copy of deep storage was forgotten

**How it showed.** A cluster restarted without its mount, on a copy that lacked only checkpoints, and confirmed a deletion. It then
restarted on the original without a word, and the rows were back.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A [note](known_catalog_goes_back.md) was compared only with the head, and the original had more commits than the copy.

**Fix.** A node keeps [copies of deep storage's notes](durable_standby_starts_on_old_catalog.md) apart from its own, and refuses a
deep storage whose notes end before its copy. What is left: an original that has no note at all is admitted, since a backup has
none either, and so is one whose copy could not take the note. A broker that died within 0.1 s of the change has no copy yet,
and answers from the original, although the coordinator refuses it.

**Test.** `testing/bugs/repro/durable_change_on_a_copy_is_forgotten.py`.

**Cost.** A new refusal, and a third empty file, after the other two, before the reply to a client's change. Not measured.

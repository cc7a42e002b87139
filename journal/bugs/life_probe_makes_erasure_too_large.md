# An erasure was refused as too large because of its probe

**How it showed.** A condition of 0.9 MiB that named 23,000 people passed its dry run, and then got 400. As many people without rows were erased.

**Found by** a tester of deletions and retention.

**Cause.** The probe's corrections, of up to 512 KiB, travel in the same change as the condition, and a change may have 1 MiB.

**Fix.** A probe keeps only what fits beside the condition. It gives up its corrections first, then its spared files, and then all.

**Test.** The script.

**Cost.** Such a deletion has no corrections, so queries read raw rows until its summaries are renewed. A condition of over 960 KiB has no probe.

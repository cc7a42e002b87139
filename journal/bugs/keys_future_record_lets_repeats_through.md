# One record from the future emptied the window of ids

**How it showed.** 100 events counted as 200, while the problem said that no id is forgotten.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A partition's time was the highest timestamp so far.

**Fix.** A row is judged by its own stamp, and a stamp moves the window only when later ones bear it out. [dedupe-time](../dedupe-time.md)
has the rule and what was turned down.

**Test.** The script of this name, the tests in `catalog/src/log_clock.rs`, and the simulation, whose rejected records are now stamped a
century ahead.

**Cost.** After a pause, up to a quarter more ids for a while. It needs format 10. Speed not measured.

# Costly records after cheap ones overran their turn

**How it showed.** With 40 costly columns another table's event took 14 s to show, and more columns made it longer.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A turn ended only between steps, and cheap records had let the step grow to 128.

**Fix.** A step of several records is given up between two evaluations once it is 250 ms late, before any of its rows are taken. The next
turn starts on them singly. One record is never given up, so a turn can still overrun by what one record costs in all its columns.

**Test.** The script of this name.

**Cost.** The work of a step that is given up is done again. Not measured.

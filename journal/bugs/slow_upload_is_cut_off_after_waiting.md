# A slow upload was cut off because it had waited for memory

**How it showed.** Of four uploads of 3 MB at 130 KB/s that had to take turns, three got 400. All four succeeded on 665e1bf.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix for [stalled uploads](stalled_uploads_wait_in_line.md) left a body that had waited only 2 of its 20 s. It then had
to arrive at 256 KiB a second, though the wait was not its fault.

**Fix.** The wait does not count while the body brings 32 KiB every 2 s (`Arrival` in `api/src/buffer.rs`).

**Test.** `a_slow_but_steady_body_loses_no_time_by_having_waited`.

**Cost.** A hostile user who keeps up that pace has the whole 20 s for each body in line, within that user's share of the memory.

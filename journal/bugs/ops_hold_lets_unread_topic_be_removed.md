# Hold lets unread topic be removed

**How it showed.** An update of a held table removes a topic with unread events, without a question. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `wait_until_saved` (api/src/http/backlog.rs) takes a partition at its hold for read to its end, also for a topic's removal.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

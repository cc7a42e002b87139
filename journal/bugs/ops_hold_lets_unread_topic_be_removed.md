# Hold lets unread topic be removed

**How it showed.** An update of a held table removes a topic with unread events, without a question. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** By reading: `wait_until_saved` (api/src/http/backlog.rs) takes a partition at its hold for read to its end, also for a topic's removal.

**Fix.** A removal waits in `wait_for_removed_topics`, where a hold ends no wait. Other changes still stop at the hold, since the events behind it are read later.

**Test.** The script of this name.

**Cost.** After a restore, repeating a removal needs `--yes` if the topic has events behind the hold.

# The times that `dedupe` compares, and forgets by

## The problem

In 0.4.0 a partition's time was the highest timestamp so far, and every row was judged by it. One Kafka record from the future emptied the
window and then froze it. The built-in log measured its time within a run, but believed its wall clock at each start. Seven scripts showed
repeats that counted twice, or true events that were dropped.

## Kafka: the rule of format 11

The rule of 0.4.1, which is described further down, guessed which stamps were right. It had 16 fields of state, caused 25 bugs, 17 of them through fixes, and
three stayed open: it dropped a slow producer's event after a pause, and let two kinds of copies through. Each came from one choice, that a late record
*counts as logged with its neighbours*. That needs the neighbours' time, which nobody knows.

**Now a row is a repeat if its id was stored with a stamp at most `within` from its own, in either direction.** No other record and no clock has a part in
that, so no sequence of stamps can drop a true event. What is left is when to forget, and an error there can only store a repeat (`catalog/src/id_expiry.rs`):

1. Each partition has a *measured time*, which its readers add up from their monotonic clocks and commit with each checkpoint. The time without a reader is left
   out, so it runs no faster than the true one. Clocks that leap do not move it, and it lasts through restarts, which a window of 30 days needs.
2. A reader notes where the log ended, and commits that moment once it has read that far. A file of ids may go when that moment is `within` and 5 s after the file was saved.
   So every copy that reached Kafka in time has been compared, also after an outage and by a reader that never catches up.
3. The last checkpoint's highest stamp must also be over `within` away from the file's. That keeps the ids for a mirror that sends its last batch again after an outage.
   It also covers an end that Kafka's client had buffered before a stall.

**A wrong guess.** Rule 2 forgets nothing of a backlog before its end. A week at 600,000 events/s is 360 billion ids, and each million is a file that the catalog lists. So bf82d1ae also let a file go
once the last million ids were *all* stamped over `within` after it, and took that to be safe. An independent check broke it within minutes: a backfill sends hours of stamps in seconds, and its retry
12 s later counted twice (`keys_million_later_ids_let_timely_copy_through`). Stamps say nothing of arrival, at any count. That rule is gone, and a backlog keeps its ids.

A checkpoint reads only those spilled files whose stamps can match its own, so a backlog that outgrows the memory no longer reads all of them each second.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Count only the time that the reader spends at the log's end, and ignore stamps | In a backlog all ids are of one moment, so an id that recurs a day later is dropped |
| Forget by the stamps alone | That is a pure function of the log, so even very late copies would get the same verdict live and in a backlog. But a thin partition would keep erased people's ids for years, and one producer that is always late would stop all forgetting |
| Forget by the wall clock at the commit | A reader that comes back after an hour would forget the ids whose copies it has yet to read |
| Keep the measured time only in the leader's memory | Each restart would begin it anew, so a window longer than a process's life would never end |

**What it costs.**

- A copy that is stamped more than `within` away from its original counts, even if it arrives a second later. 0.4.1 dropped most of those. `LogAppendTime` gives that back.
- A copy with its first stamp that arrives more than `within` late is dropped in a backlog, and may be stored live.
- Stamps that are out of order make more runs of times. That adds up to three bytes an id, which the budget does not count. It was not measured.
- A backlog's ids take 16 bytes each in deep storage until its end, and each million takes a line in the catalog. If they outgrow the memory and many stamps are late, most files are read for each checkpoint.
  No backlog of that size has been timed. With `LogAppendTime` the stamps *are* the times of arrival, so such a topic could forget in a backlog too. That was not built.
- A partition that gets no further record still keeps its ids. Rule 3 and the promise of erasure contradict each other there.

**The upgrade.** Until the finish, new ingesters write format 10, so that one of 0.4.1 can take over. They keep its frame, in which a record has its own stamp or the
partition's time, and move that time to the lowest newer stamp of each checkpoint. After the finish, a late record is also compared with the times to which 0.4.1 may
have raised its original, until those files are gone. `upgrade_dedupe_knows_ids_across_the_finish` goes through all of it.

**Tests that the rule changed.** The simulation's model had a copy of the old guess. It now knows when each record truly arrived, and requires a drop for every timely copy and
forbids one without a matching original. Ten scripts expected a late record to count with its neighbours. They keep their sequences, and now try both sides of the new edge.
Two of those edits could no longer fail, and [an independent check](check-of-the-live-path.md) replaced them. The simulation no longer runs the rule of format 10, and the two new planted bugs have not been run.

**A restore after a topic gained partitions while the cluster was down** now begins to compare ids [at the offsets of Baton's consumer groups](disasters.md#a-restore-after-a-topic-gained-partitions).

## Kafka: the rule of 0.4.1

Judging a row and forgetting ids are now apart. A row is judged by, and its id kept with, its record's own stamp, or the partition's time if that is later.
So the partition's time may lag without making a decision wrong, and can afford to be suspicious (`catalog/src/log_clock.rs` at 51b8b753):

1. Consecutive records with one stamp count as one. A stamp from before the window is ignored.
2. If there is no *candidate*, a stamp beyond the partition's time becomes it, with one vote.
3. A later stamp adds a vote, up to 16. An earlier one takes one away, and ends the candidate if it has none,
   unless it is within 2.5 s of a candidate that counts as the highest stamp.
4. The candidate becomes the partition's time once a stamp is beyond it by a quarter of its lead, or of `within` if that is less,
   unless it is still ahead of the reader's wall clock. That clock can thus only delay forgetting.

At first a late record's id was kept with that lagging time, and so was forgotten as soon as the time caught up after a pause. It is now kept with the
highest time that two stamps have reached: two in a row that the reader's clock agrees with, or the candidate and one that votes for it.
Among stamps within 2.5 s of each other, [the highest counts](bugs/keys_usual_disorder_moves_the_windows_edge.md).

After a single high stamp, nothing tells whether that is wrong or the next ones are late. Their ids are kept from the lower time, and the partition notes the *gap* up to the high stamp.
Until `within` after that stamp, a record is compared with the ids in the gap by its own stamp. So a copy with its first stamp is dropped, and an event that is stamped a window later is stored.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Cap each stamp at the reader's clock | A backlog has the bug again, and an ingester whose clock is behind drops true events |
| Believe a stamp when the next agrees | A producer with a wrong clock sends batches |
| Believe the lowest stamp of a run | One late record in a hundred holds the time back, and memory grows by their lateness |
| Keep times ascending in the files of ids | The first event after a pause would be kept with the old time, and its repeat would pass |
| Never drop records without a stamp | Such topics mostly have unique ids, and would lose a `dedupe` that worked |

A file with an id from the future would keep all later files. So once later records have moved the time, it counts as at most ten seconds ahead.

## The built-in log

Brokers send their clock with each append, and the log stores it beside its own. After a restart its time goes on by the lesser of what the two have
moved, leaving out one that has gone back (`log/src/builtin/clock.rs`). Going on from the last time alone would lose every outage, and the
kernel's boot time does not outlast the reboot that makes clocks wrong.

## What the rule of 0.4.1 cost, and what it left

- After a pause, a Kafka partition holds up to a quarter more ids for a while. If most producers are behind or all are ahead, it holds ids for that much longer.
- The rule runs once for each distinct stamp. Its speed was not measured.
- A backlog is fooled if wrong stamps are the majority for a quarter of `within`, and have become the past when they are read. Nothing tells that from a pause.
- In a backlog, a late record just after a pause looks like a right one after stamps from the future. Once late ones have ended the candidate,
  only the gap protects its id. After a batch from the future, the ids of the next 16 stamps are kept for too long if the fetched records end there.
- Several wrong stamps in a row that are under 10 s old pass for recent records until later ones go on below them in the same checkpoint. Sixteen pass for good: a live producer
  beside a backfill gives the same stamps at the same time of reading, and there the backfill counts as logged with it.
- A late record after a single timely one counts twice if its copy gets a new stamp, more than `within` after its own. That is the very sequence in which the single stamp is wrong and the id recurs.
- A wrong stamp within 2.5 s of its neighbour's moves the next records' time by as much, as in 0.4.0.
- Only the five widest gaps are remembered, and other partitions are not told of them during a rerouting.
- An id from the future is kept until its file expires, which is at least ten seconds beyond `within`.
- A copy that is itself stamped more than `within` after its original counts, as the guide's rule says.
- Kafka's records without a stamp go by when they are read, since nothing else is known of them.
- If the log's and the broker's clocks leap alike during a restart, that is taken for an outage. A log on an empty disk [goes on from the time that the catalog has noted](bugs/core_new_log_disk_moves_time_of_dedupe.md).

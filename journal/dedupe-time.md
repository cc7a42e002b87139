# The time by which `dedupe` forgets

## The problem

In 0.4.0 a partition's time was the highest timestamp so far, and every row was judged by it. One Kafka record from the future emptied the
window and then froze it. The built-in log measured its time within a run, but believed its wall clock at each start. Seven scripts showed
repeats that counted twice, or true events that were dropped.

## Kafka

Judging a row and forgetting ids are now apart. A row is judged by, and its id kept with, its record's own stamp, or the partition's time if that is later.
So the partition's time may lag without making a decision wrong, and can afford to be suspicious (`catalog/src/log_clock.rs`):

1. Consecutive records with one stamp count as one. A stamp from before the window is ignored.
2. If there is no *candidate*, a stamp beyond the partition's time becomes it, with one vote.
3. A later stamp adds a vote, up to 16. An earlier one takes one away, and ends the candidate if it has none.
4. The candidate becomes the partition's time once a stamp is beyond it by a quarter of its lead, or of `within` if that is less,
   unless it is still ahead of the reader's wall clock. That clock can thus only delay forgetting.

At first a late record's id was kept with that lagging time, and so was forgotten as soon as the time caught up after a pause. It is now kept with the
highest stamp that the reader's clock has borne out, or the last that has voted for the candidate.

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

## What it costs, and what is left

- After a pause, a Kafka partition holds up to a quarter more ids for a while. If most producers are behind or all are ahead, it holds ids for that much longer.
- The rule runs once for each distinct stamp. Its speed was not measured.
- A backlog is fooled if wrong stamps are the majority for a quarter of `within`, and have become the past when they are read. Nothing tells that from a pause.
- In a backlog, a late record just after a pause looks like a right one after stamps from the future. After a single stamp, or once late ones have ended the candidate,
  its id may be forgotten early. After a batch from the future, the ids of the next 16 stamps are kept for too long if the fetched records end there.
- In a backlog, a wrong stamp can be less than 10 s old when it is read. The ids after it are then kept from it on, for up to `within` too long, and a true event may be dropped.
  A check that allowed only the guide's former 2.5 s failed in 2 of 150 seeds from 53000. Giving up such a stamp once later ones go on 2.5 s below it mended 53112, but not 53004, whose checkpoint
  ended there. It was taken out, since no rule can tell: one live record, followed by a slow producer's late ones, gives the same stamps at the same time of reading. There the ids must be kept
  from the live stamp, or repeats count twice.
- An id from the future is kept until its file expires, which is at least ten seconds beyond `within`.
- A copy that is itself stamped more than `within` after its original counts, as the guide's rule says.
- Kafka's records without a stamp go by when they are read, since nothing else is known of them.
- If the log's and the broker's clocks leap alike during a restart, that is taken for an outage. A log on an empty disk begins at its wall clock.

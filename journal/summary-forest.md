# Summaries cover sets of files, and history changes by masks

## The problem

A year-long query must read a hundred pieces, not 50,000 files, so summaries have to span files. But the files under
them keep changing: late events arrive, compaction swaps files, a backfill cuts through a month, a user asks to be
erased. Any scheme in which a summary and its rows can drift apart gives silently wrong answers, and Druid's projections
are reported to do exactly that (a wrong count for a window that cuts a bucket); we did not repeat that run.

## Options

These were compared on paper; only the last was built.

1. **Summaries inside each file.** They cannot drift. But a query still touches every file in its window, so its cost
   grows with the rows: at the target a month is 50,000 files.
2. **A summary covers an interval up to some offsets.** Late rows are read on top. Each level (hour, day, month) then has
   its own boundary, and compaction must never merge rows from both sides of any of them. With a steady trickle of late
   events every file has a boundary through it, and compaction stalls.
3. **Each summary is its own log-structured table**, with deltas committed at every seal. No boundaries at all. But one
   partition's seal hardly shrinks (a minute of one partition of 40 has about as many summary rows as raw rows), so the
   deltas cost more than they save, and a level cannot be kept only where it pays.
4. **A summary covers an explicit set of parts.** Chosen.

## The design

The timeline is a forest. Leaves are raw files; a summary is the parent of the parts that it was computed from. The one
invariant, *a summary stands for exactly the rows of its children*, is kept by the state machine and not by a policy:

- Late rows are new roots. Nothing that exists changes.
- Compaction attaches its outputs to the lowest summary above all its inputs, and removes the summaries in between. The
  policy merges only siblings, so in practice none is removed.
- The planner takes from a summary each bucket in which everything that the summary has is wanted, and descends for the
  rest. Because the test is "all that this node has in the bucket", a node for five minutes serves an hourly series with
  one row a group, and nodes need not line up with the calendar.
- A summary that cannot be read is replaced by its children, at query time. It is never needed.

Replacement, dropping and erasure are each one *mask*: an interval, a filter, and a fence offset per partition. Raw files
are read through the masks that are newer than they are. A summary is distrusted inside such a mask's interval and used
outside it, so a one-day backfill does not cost the month its summary. Jobs later apply the masks and the catalog drops them.

Streamed files keep each row's offset until their first compaction, so that a fence can cut through them. The catalog
refuses a compaction that would forget offsets above a fence which it has not applied (`Table::is_frozen`).
Such a file can still be purged, by [a job that keeps its offsets](bugs/life_open_replacement_holds_up_erasure.md).

## What it costs

- Summaries are built after handoff, by jobs, so the newest minute or so is always read raw.
- While a replacement can be rolled back (an hour by default), the files that it hides or added are not compacted.

## How it is checked

`crates/catalog/tests/timeline.rs` throws 100,000 random ops at a table, with jobs and loads that commit late, and after
each compares three plans and eight cache updates with a plain list of the rows. It passed on its first run; the
simulation's planted bugs show that such checks can fail.

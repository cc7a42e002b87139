# A scan stays within its memory and its deadline, whatever one row costs

## The problem

`SELECT CASE WHEN x >= 0 THEN REPEAT('a', 1000000) END FROM ev ORDER BY 1` on 70,000 rows took every data node past its memory within
seconds, and retries carried it from the ingesters to the servers. 500 sketches by 100,000 groups did the same.

A scan looked at its memory and at its client only after each step of 65,536 rows. That is under a millisecond and a few megabytes
for ordinary rows, but nothing bounded a row. Reading the code for the same mistake found more of the class:

- `LIKE` backtracked, so one row could take the length of its text times that of the pattern: minutes.
- Each `LIKE` and each key kept a table with an entry for every string of the dictionary, and nothing counted those.
- A repeated query ran on the thread that answers pings if its *rows* were few, whatever its filter or its strings cost.
- A partial keeps each string once, but its result repeats the string for every group. A reply of 200 kB could become gigabytes at the broker.
- The broker took a partial to be four times its bytes on the wire. An empty sketch is one byte there, and 32 in memory.

## Options

1. **Check a budget inside every kernel.** It bounds memory, but a kernel cannot give up its thread in the middle, so a costly scan would still make
   others wait until its deadline. Every new kernel would have to remember the check. We did not build it.
2. **Know the worst case of a row before the step, and shorten the step.** This is what we built (`scan/src/select/cost.rs`).

Once a filter or an expression is bound to a file, its worst case is known, because each dictionary knows its longest string. A step gets as
many rows as fit into 20 ms and into a thread's share of the memory, down to one row. So the checks and the scheduling between steps work unchanged.
The cost of the outputs applies only to selected rows. So a step that selects too many is dropped before anything is added, and taken again shorter.
A selective query over long strings therefore keeps its long steps.

Tables that only save time get an allowance, and a scan does without those that do not fit. `LIKE` now takes the first match of each part between its
`%`s, which is linear unless a part has `_`. A scan is refused only if a single row could take over 250 ms, or more than the scan's memory.

**The price.** The worst case is pessimistic. One string of a megabyte makes steps of 32 selected rows for a scan that groups by that column, in that file.

## A scan that kills nodes all the same

A broker gives a scan up once two nodes in a row have gone while they had the same piece, and refuses it for 5 s, doubling each time
(`broker/src/quarantine.rs`). We first thought of counting any two failures. That would fail queries whenever both holders of a piece die together,
where reading from deep storage now saves them. So the second node must have answered a ping after the first had gone.
The first attempt still reaches all the nodes that a query needs at once, and each broker learns for itself.

## Binding is work too

We took binding a filter to a file to be free, since it only searches dictionaries. The [hostile audit](hostile-audit.md) showed otherwise once strings
were compressed: each probe of a search decodes a value, and a long `IN` over values of a megabyte kept all of a server's threads for over 20 s, long
after its query had ended. Now every probe is charged to the thread's work budget. In a lane, binding stops when nobody waits for it. On the caller's thread
and in the estimate of a scan's cost, work that passes a small budget is dropped and left to the lanes. An `IN` whose searches would take over 20 ms
is tested row by row instead.

## Regular expressions have threads of their own

One step of a runaway regular expression keeps its thread for up to 0.4 s, whatever was planned. We first counted such scans as costing at least 16 ms,
which kept them off the threads of cheap scans. That moved the harm to every scan of over 8 ms. It also left a gap: a scan with the shape of a dashboard's
panel is cheap up to 32 ms. Scans that call a function which may overrun are now a tier of their own, so the kernel takes the core from them like
from any other thread. They can still delay each other, and a dashboard that uses a regular expression runs at the priority of expensive scans.

# A cell: a million events and 10,000 queries a second

## The question

The target's cluster gave way at 5,000 queries a second, with four servers on each small machine. A cell may have any number of servers. With one server for each machine, at what rate does it give way,
in which role, and in which functions? One machine cannot carry the stream, its Kafka and the drivers at once. `testing/fleet/cell.json` is the smallest layout that leaves each role idle cores.

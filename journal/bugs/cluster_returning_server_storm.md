# A server that returned after its grace read all its files from deep storage at no rate limit

**How it showed.** At a rate of 3 MiB/s, the returning server read all that it held within three seconds.

**Found by** the search for bugs at 665e1bf.

**Cause.** A server checks the original before it deletes a copy of a segment that is in use. Such releases counted against no rate.

**Fix.** They count against both rates, after repair and before balancing (`coordinator/src/placement/surplus.rs`). So do those of a server that balancing
relieves, and of segments that go cold. Copies that wait count towards a server's capacity. Garbage, which may have erased rows, does not wait.

**Test.** `cluster_returning_server_storm.py`, and `the_spare_copies_of_a_returning_server_...` in `coordinator/tests/storms`.

**Cost.** Disks are freed no faster than `--repair-node-rate`. A server that returns with 2 TB needs 11 hours for that at the default, and as long again to be
refilled, since it is not given back the files that it has. Balancing gets as little as half of `--repair-total-rate`.

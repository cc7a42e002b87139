# Nodes on a copy of deep storage joined the live cluster

**How it showed.** `baton up` on a copy of a folder joined the original's etcd, and committed a load whose files the original
lacked. Siblings: one server or ingester with a copy as its `--deep-storage`, with either kind of catalog.

**Found by** the search for bugs at 665e1bf.

**Cause.** Pulses were compared one way only, and a copy has the identity of its original.

**Fix.** etcd now records the last pulse that reached deep storage, by compare-and-swap, so only one of two deep storages can
extend that chain (`identity/pulse.rs`). A coordinator or broker whose deep storage lacks it does not start. A copy that is
seconds old has every pulse, so a coordinator whose path differs from that of the last pulse waits two intervals first. Every node
that starts also has a coordinator write a new empty file, and exits if it cannot see it (`MarkStorage`). What is left: of two
copies under the same path that start within one pulse of their parting, either may win, and the loser exits after about 8 s. The
look for the mark runs beside a node's start, so it ends a wrong node within a round trip of reaching a coordinator, not before.

**Test.** `testing/bugs/repro/durable_copy_of_deep_storage_joins_live_etcd.py`, `even_a_fresh_copy_of_deep_storage_...` in
`crates/storage/tests/identity.rs`, and `a_node_on_a_copy_of_deep_storage_...` in `crates/cli/tests/commands/identity.rs`.

**Cost.** One more read and one more write of etcd for each pulse. A new request in format 8, so neither the
mark nor the last pulse is used until
the upgrade is finished. A coordinator starts 4 s later if the last one had another path to deep storage. If the record of the
last pulse is deleted while the cluster is down, it takes a takeover to start.

# Overload that sheds only the excess, and nodes that are far worse than their peers

[On 120 servers](where-the-time-goes.md), holders that were merely busy made brokers read deep storage, which ingestion also needs, and the cluster never recovered.
`testing/sim/src/overload_scripts.rs` reproduces that, and has a script for each kind of sick node.

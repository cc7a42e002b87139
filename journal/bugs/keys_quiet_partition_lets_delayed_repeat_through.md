# Quiet partition lets delayed repeat through

**How it showed.** a Kafka batch that is sent again with the same timestamps, after its partition was quiet for 1.25 times `within` plus
`--pack-lifetime`, counts twice live and once as a backlog; 0.4.0 dropped it. The journal admits this cost, and the guide promises the opposite.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `expire_when_quiet` in crates/ingest/src/dedupe/upkeep.rs forgets all ids by measured time, though the log's time has not
moved.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

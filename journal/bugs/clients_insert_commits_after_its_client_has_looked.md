# Insert commits after its client has looked

**How it showed.** If the coordinator pauses, an INSERT commits seconds after its client has left and a look has shown no row, so the advised repeat
stores it twice.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `Statement::commit` in crates/api/src/statements/mod.rs has sent `FinishLoad`, which has no deadline, and which the coordinator
carries out although its caller has gone. The abort from `OpenLoad` in write.rs only queues behind it. No query shows the open load.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.

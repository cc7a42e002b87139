# An unregistered broker's append was missed without a mark

**How it showed.** It took a table's first append, and the log died. Other brokers called the table fresh.

**Found by** the independent search for bugs at 92073b48.

**Cause.** When the log is silent, brokers ask each other which tables have had appends, but only the registered ones.

**Fix.** A broker takes no append until the others' polls reach it: see
[live_new_broker_confirms_unwitnessed_change](live_new_broker_confirms_unwitnessed_change.md).

**Test.** The script of this name.

**Cost.** A new broker takes no appends while no coordinator leads.

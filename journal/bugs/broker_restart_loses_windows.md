# A rolling restart of brokers empties their caches

A broker that is stopped now hands its windows to the others. [The entry on returns](../returns.md#a-broker-that-stops) has the options, and what was not measured.

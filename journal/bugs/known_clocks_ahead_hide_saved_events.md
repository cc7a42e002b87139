# While all clocks are ahead, complete answers leave out saved events

**How it showed.** All clocks leapt a year ahead, and a table then got its first retention, of 30 days. Of 100 events that came afterwards with
the true time, a complete answer whose offsets covered them counted none. All counted once the clocks were right. 665e1bf does the same.

**Cause.** By [the guide](../../docs/guides/retention.md#wrong-clocks-and-outages), a first retention hides rows by the wall clock. An older one
hides them at up to twice the measured time, which is the same wrong on a smaller scale.

**Open.** No fix has been tried yet. A leap of all clocks looks like an outage, but a first retention could be refused while the table's paced
clock is far behind the wall clock.

**Test.** `testing/bugs/repro/known_clocks_ahead_hide_saved_events.py`, which is expected to fail.

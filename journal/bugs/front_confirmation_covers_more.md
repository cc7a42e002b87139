# Confirming a drop or a discard covered more than was shown

**How it showed.** Found by reading, beside `front_console_confirms_another_draft`. "Discard 3 events" also discarded those that
were rejected while the question stood, and a drop took whichever table had the name by then.

**Cause.** The real request carried nothing from its dry run.

**Fix.** A discard's dry run gives `before`, which the console and the command send back. Both send the table's revision with a
drop. Rows that reach the same table meanwhile are still dropped with it.

**Test.** `a_discard_spares_the_events_that_were_rejected_after_its_dry_run`, and `every_route_refuses_what_it_does_not_read`.

**Cost.** One new parameter. A drop is refused if the table was updated while the user was asked.

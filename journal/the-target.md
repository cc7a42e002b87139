# The target, with tenants, joins and repeats

## The question

One machine cannot hold 100 billion events beside 120 servers, and its faults share one kernel. So we do not know whether 600,000 events and
1,500 queries a second stay within the limits for 30 minutes over such a history, with each kind of fault, now that a third of the panels join,
advertisers are under a row filter and 1% of the events are repeats. A rehearsal with a quarter of the servers and the full rates comes first.

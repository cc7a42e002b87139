# A query of many scans got no partial answer

**How it showed.** With `allow_partial`, a report with a subquery for each of twelve months got 503.

**Found by** the search for bugs at 665e1bf.

**Cause.** A run ends at the first scan that lacks time, and there could be only eight runs.

**Fix.** The query is run again for as long as each run finds time that was not yet left out. The deadline bounds that.

**Test.** `testing/bugs/repro/broker_partial_answer_of_many_scans.py`.

**Cost.** Such a query takes a run for each scan with a gap of its own. Not measured.

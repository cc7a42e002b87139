"""After a pause and several timely records in the usual disorder, a late record's copy counts twice.

Promise: DD1 (docs/guides/deduplication.md): two records' own stamps decide, whatever the order of the others.
Cause: a late record counted as logged with the recent ones, and stamps in disorder hid when that was.
Right: a copy that is stamped at the window's edge counts once, and a record that is stamped beyond it is another event.
Needs the Python package confluent-kafka.
"""
from _stamp_cases import check, others
from harness import run


def after(timely, again):
    return [*others(*range(100), *timely), ("it", -7200), *others(*range(3702, 3720)), ("it", again)]


TIMELY = {"control_in_order": (3700, 3700.1), "two_swapped": (3700.1, 3700), "three_descending": (3700.9, 3700.5, 3700.1)}
AGAIN = {"copy": (1, -7140), "event": (2, -7139.999), "timely_event": (2, 3720)}
CASES = {f"{name}_{kind}": (count, after(timely, again)) for name, timely in TIMELY.items() for kind, (count, again) in AGAIN.items()}

run(lambda: check(CASES))

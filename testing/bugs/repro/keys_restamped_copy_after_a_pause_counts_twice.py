"""After a pause, whether a late record's copy with a timely stamp counts depends on how many timely records came before it.

Promise: DD1 (docs/guides/deduplication.md): two records' own stamps decide, and no other record has a part in it.
Cause: a late record counted as logged with the partition's recent ones, if two stamps had shown when that was.
Right: a copy with its first stamp is dropped, and a record that is stamped hours later is another event.
Needs the Python package confluent-kafka.
"""
from _stamp_cases import check, others
from harness import run


def records(timely, again):
    return [*others(*range(100), *timely), ("it", -7200), *others(*range(3702, 3720)), ("it", again)]


CASES = {
    "control_of_the_copy": (1, records([3699, 3700], -7200)),
    "control_of_the_event": (2, records([3699, 3700], 3720)),
    "copy": (1, records([3700], -7200)),
    "event": (2, records([3700], 3720)),
}

run(lambda: check(CASES))

"""After a pause, one stamp that is far behind, between two right ones that are a second out of order, has an event dropped, or a repeat stored.

Promise: DD1 (docs/guides/deduplication.md): "A Kafka record with a wrong timestamp affects no other".
Cause: a record counted as logged with the highest stamp that two in a row had shown. A record between them hid the first.
Right: the same rows as without the wrong record.
Needs the Python package confluent-kafka.
"""
from _stamp_cases import at_the_edge, check
from harness import run

NEIGHBOURS = {
    "control_of_the_event": (range(100), [*range(101, 130), 162]),
    "control_of_the_repeat": ([*range(70), 102], range(103, 161)),
    "event_after_one_behind": (range(100), [*range(101, 130), 162, -3600]),
    "repeat_after_one_behind": ([*range(70), 102, -3600], range(103, 161)),
}

run(lambda: check(at_the_edge(NEIGHBOURS)))

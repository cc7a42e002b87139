#!/usr/bin/env python3
"""In a Kafka backlog, a slow producer's event after a pause is dropped, or its copy counts twice, if a few records follow that are seconds behind.

Two timely records end the pause. The slow producer's record is next, and then four of a producer that is 5 or 30 s behind.
Promise: DD1 and DD3 (docs/guides/deduplication.md): two records' own stamps decide,
and "a Kafka record with a wrong timestamp affects no other".
Cause: `LogClock::keeps_from` in catalog/src/log_clock.rs looks ahead for every late record. If the candidate is voted down, the record is judged by
the time before the pause, even though the stamps that voted it down are themselves from after the pause.
Right: both events count, and the copy does not, as without those four records.
Needs the Python package confluent-kafka.
"""
from _stamp_cases import check, others
from harness import run


def behind(seconds):
    return others(*(701 - seconds + step / 5 for step in range(4)))


def event(between):
    return [*others(*range(100)), ("it", -3500), *others(700, 701), ("it", -2899), *between, *others(*range(702, 800))]


def copy(between):
    return [*others(*range(100), 700, 701), ("it", -2899), *between, *others(*range(702, 740)), ("it", -2839), *others(*range(741, 800))]


CASES = {
    "control_of_the_event": (2, event([])),
    "control_of_the_copy": (1, copy([])),
    "event_before_five_seconds": (2, event(behind(5))),
    "event_before_thirty_seconds": (2, event(behind(30))),
    "copy_before_thirty_seconds": (1, copy(behind(30))),
}

run(lambda: check(CASES))

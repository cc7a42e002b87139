"""With Kafka's stamps a second or two out of order, `dedupe` drops an event just beyond `within`, or stores a repeat just inside it.

Promise: DD1: a row is dropped exactly if its own stamp and its original's are at most `within` apart.
Cause: a record counted as logged with its neighbours, and `LogClock` had to guess which of those to believe.
Right: in each of these orders, the id is dropped at the window's edge, and stored a millisecond beyond it.
Needs the Python package confluent-kafka.
"""
from _stamp_cases import at_the_edge, check
from harness import run

# The other records before the original, which is stamped at 100, and those before the id recurs.
NEIGHBOURS = {
    "control": (range(100), range(101, 160)),
    "event_behind_its_neighbour": (range(100), [*range(101, 160), 161]),
    "original_behind_its_neighbour": ([*range(100), 101], range(102, 160)),
    "event_after_a_short_pause": (range(100), [*range(101, 158), 161.5]),
    "event_after_a_long_pause": (range(100), [*range(101, 130), 161.5]),
    "original_after_a_pause": ([*range(70), 101], range(102, 160)),
}
CASES = at_the_edge(NEIGHBOURS)

run(lambda: check(CASES))

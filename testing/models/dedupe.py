"""The rules of `dedupe`, on a built-in log that grows from one partition to two: python3 -B testing/models/dedupe.py"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import check

RULES = {
    "saved": "A checkpoint commits its stored rows' ids with its offsets, and a new leader begins with those.",
    "rewind": "A leader that throws a checkpoint away forgets its ids too.",
    "stored": "Only a stored row's id is kept, so a dropped row prolongs nothing.",
    "log time": "Ids expire by the partition's timestamps, and not by the time at which they are read.",
    "own record": "Ids are kept apart from rows, so an erasure leaves them.",
    "fence": "The log refuses an append that is routed over fewer partitions than it has seen.",
    "drain": "A parent hands ids on only when it has saved all that was appended before the fence.",
    "wait": "A new partition reads nothing before it has those ids.",
    "keep": "A parent keeps its expired ids until it has handed them on.",
}
WITHIN, MOST_EVENTS, LAST_TIME = 1, 4, 2


class Event(NamedTuple):
    number: int
    id: int
    time: int


class Partition(NamedTuple):
    log: tuple[Event, ...] = ()
    # In the catalog: whether each saved event was stored, and the events whose ids are kept.
    saved: tuple[bool, ...] = ()
    window: frozenset[Event] = frozenset()
    # In the leader's memory: the same, for all that it has read.
    read: tuple[bool, ...] = ()
    held: frozenset[Event] = frozenset()


class State(NamedTuple):
    partitions: tuple[Partition, ...] = (Partition(),)
    now: int = 0
    routed_over: int = 1
    parents_end: int | None = None
    heir_waits: bool = False


def partition_steps(it: Partition, state: State, rules: frozenset[str]) -> Iterator[tuple[str, Partition]]:
    if len(it.read) < len(it.log):
        event = it.log[len(it.read)]
        now = event.time if "log time" in rules else state.now
        is_stored = not any(other.id == event.id and now - other.time <= WITHIN for other in it.held)
        held = it.held | {event} if is_stored or "stored" not in rules else it.held
        yield "read", it._replace(read=(*it.read, is_stored), held=held)
    if it.read != it.saved:
        kept_from = 0 if state.heir_waits and "keep" in rules else it.log[len(it.read) - 1].time - WITHIN
        window = frozenset(event for event in it.held if event.time >= kept_from)
        yield "commit", it._replace(saved=it.read, window=window, held=window)
        yield "throw away", it._replace(read=it.saved, held=it.window if "rewind" in rules else it.held)
    yield "take over", it._replace(read=it.saved, held=it.window if "saved" in rules else frozenset())
    yield "erase", it if "own record" in rules else it._replace(window=frozenset())


def steps(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    def changed(number: int, partition: Partition) -> State:
        return state._replace(partitions=(*state.partitions[:number], partition, *state.partitions[number + 1 :]))

    parent, events = state.partitions[0], sum(len(it.log) for it in state.partitions)
    if state.now < LAST_TIME:
        yield "tick", state._replace(now=state.now + 1)
    for known in range(state.routed_over if "fence" in rules else 1, len(state.partitions) + 1):
        for event in [Event(events, id, state.now) for id in (0, 1) if events < MOST_EVENTS]:
            it = state.partitions[event.id % known]
            after = changed(event.id % known, it._replace(log=(*it.log, event)))
            yield f"append {event.id} over {known}", after._replace(routed_over=known)
    for number, it in enumerate(state.partitions[: 1 if state.heir_waits and "wait" in rules else 2]):
        for name, partition in partition_steps(it, state, rules):
            yield f"{name} in {number}", changed(number, partition)
    if len(state.partitions) == 1:
        yield "add a partition", state._replace(partitions=(parent, Partition()), heir_waits=True)
    elif state.heir_waits and state.parents_end is None:
        yield "fence", state._replace(routed_over=2, parents_end=len(parent.log) if "drain" in rules else 0)
    elif state.parents_end is not None and len(parent.saved) >= state.parents_end:
        heir, ids = state.partitions[1], frozenset(event for event in parent.window if event.id == 1)
        after = changed(1, heir._replace(window=heir.window | ids, held=heir.held | ids))
        yield "hand ids on", after._replace(heir_waits=False, parents_end=None)


def is_right(state: State, _: frozenset[str]) -> bool:
    """The same events are stored as by one reader that sees them all in order, and never fails."""
    stored: list[Event] = []
    for event in sorted(event for it in state.partitions for event in it.log):
        if not any(other.id == event.id and event.time - other.time <= WITHIN for other in stored):
            stored.append(event)
    return all((event in stored) == was for it in state.partitions for event, was in zip(it.log, it.saved, strict=False))


check(RULES, State(), steps, is_right)

"""The rules by which two partitions that both read an id store it once: python3 -B testing/models/rerouting.py"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import check

RULES = {
    "claim": "A leader claims an id before it asks the other partition for it, and a claim makes the other wait.",
    "overtake": "A claim that is not firm lets an earlier one through instead, and its leader must then ask again.",
    "remember": "A claim outlives a checkpoint that is thrown away, since its commit may still arrive.",
    "own token": "A checkpoint commits only under the token under which its ids were claimed.",
    "their token": "A checkpoint commits only if the leader that answered still has its partition's token.",
}
MOST_LEADERS = 4


class Leader(NamedTuple):
    """One that has been replaced goes on working, and answering. Its token is its place in the state's list."""

    partition: int
    has_claimed: bool = False
    # The token of the leader whose answer lets it go on.
    cleared_by: int | None = None
    has_sent: bool = False
    knows_stored: bool = False


class State(NamedTuple):
    leaders: tuple[Leader, ...] = (Leader(0), Leader(1))
    # In the catalog, by partition.
    tokens: tuple[int, ...] = (0, 1)
    stored: frozenset[int] = frozenset()
    # The commits that may arrive at any time: the sender's token, and that of the leader that answered it.
    sent: frozenset[tuple[int, int]] = frozenset()


def leader_steps(state: State, token: int, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    def changed(leaders: dict[int, Leader]) -> State:
        return state._replace(leaders=tuple(leaders.get(place, leader) for place, leader in enumerate(state.leaders)))

    it = state.leaders[token]
    yield "claim", changed({token: it._replace(has_claimed=True)})
    if not it.has_sent or it.knows_stored or "remember" not in rules:
        yield "withdraw", changed({token: it._replace(has_claimed=False, cleared_by=None)})
    yield "hear of the catalog", changed({token: it._replace(knows_stored=it.partition in state.stored)})
    for their, other in enumerate(state.leaders):
        must_wait = other.has_claimed and (other.has_sent or other.partition < it.partition)
        if other.partition != it.partition and not must_wait and not other.knows_stored and (it.has_claimed or "claim" not in rules):
            overtaken = other._replace(cleared_by=None) if other.has_claimed and "overtake" in rules else other
            yield f"ask {their}", changed({token: it._replace(cleared_by=their), their: overtaken})
    if it.cleared_by is not None:
        after = changed({token: it._replace(has_sent=True, cleared_by=None)})
        yield "send", after._replace(sent=state.sent | {(token, it.cleared_by)})


def steps(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    for token in range(len(state.leaders)):
        for name, after in leader_steps(state, token, rules):
            yield f"{token}: {name}", after
    for partition in (0, 1) if len(state.leaders) < MOST_LEADERS else ():
        tokens = tuple(len(state.leaders) if number == partition else it for number, it in enumerate(state.tokens))
        yield f"take {partition} over", state._replace(
            leaders=(*state.leaders, Leader(partition, knows_stored=partition in state.stored)), tokens=tokens
        )
    for own, their in state.sent:
        if (own in state.tokens or "own token" not in rules) and (their in state.tokens or "their token" not in rules):
            yield f"commit {own}", state._replace(stored=state.stored | {state.leaders[own].partition})


check(RULES, State(), steps, lambda state, _: len(state.stored) <= 1)

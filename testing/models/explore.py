"""Visits every state of a small model, with all of its rules and then without each in turn."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import TypeVar

State = TypeVar("State", bound=Hashable)


def check(
    rules: Mapping[str, str],
    start: State,
    steps: Callable[[State, frozenset[str]], Iterable[tuple[str, State]]],
    is_right: Callable[[State, frozenset[str]], bool],
) -> None:
    """Fails unless every state is right under all the rules, and each rule is needed for that."""

    def shortest_way_to_go_wrong(kept: frozenset[str]) -> tuple[str | None, int]:
        seen, waiting = {start}, deque([(start, "")])
        while waiting:
            state, way = waiting.popleft()
            if not is_right(state, kept):
                return way, len(seen)
            for name, after in steps(state, kept):
                if after not in seen:
                    seen.add(after)
                    waiting.append((after, f"{way}, {name}" if way else name))
        return None, len(seen)

    way, states = shortest_way_to_go_wrong(frozenset(rules))
    assert way is None, f"wrong in spite of the rules: {way}"
    print(f"right in all {states} states")
    for rule in rules:
        way, _ = shortest_way_to_go_wrong(frozenset(rules) - {rule})
        assert way is not None, f"the rule {rule!r} is not needed"
        print(f"without {rule!r}: {way}")

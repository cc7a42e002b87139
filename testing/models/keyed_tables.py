"""The rules for tables with a key: python3 -B testing/models/keyed_tables.py

There is one key. Two readers are compared with its history: one chooses the winner among all files' rows, and one skips
the rows that were marked as dead when others were saved. See journal/keyed-tables.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

from explore import check

RULES = {
    "rank": "A row's rank is its version and then its place in the order of saving, and is stored with it.",
    "filter last": "Conditions, and expiry, apply only to the winner.",
    "mark": "The commit that saves a row marks as dead whichever of it and the former winner has the lower rank.",
    "carry marks": "A compaction's commit carries over the marks that its inputs have got since it read them.",
    "keep deletions": "A compaction keeps a deletion that wins, since other files may have rows that it outranks.",
    "erase in place": "An erasure turns a winner that matches into a deletion of the same rank.",
    "forget together": "A deletion is forgotten in one commit with all the rows that it outranks.",
}
MOST_ROWS = 4


class Row(NamedTuple):
    version: int
    saved: int
    # None stands for a deletion.
    value: int | None


class State(NamedTuple):
    # What the key's row is by its history alone.
    winner: Row | None = None
    saved: int = 0
    files: tuple[frozenset[Row], ...] = ()
    dead: frozenset[int] = frozenset()
    # A compaction under way: the file that it read, and the rows that it keeps of it.
    job: tuple[frozenset[Row], frozenset[Row]] | None = None

    def rows(self) -> list[Row]:
        return [row for file in self.files for row in sorted(file)]


def save(state: State, row: Row, rules: frozenset[str]) -> State:
    rivals = sorted([row, *(it for it in state.rows() if it.saved not in state.dead)])
    losers = rivals[:-1] if "mark" in rules else [it for it in rivals if it != row]
    dead = state.dead | {it.saved for it in losers}
    return State(max(row, state.winner or row), state.saved + 1, (*state.files, frozenset([row])), dead, state.job)


def compactions(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    for file in state.files:
        live = (it for it in file if it.saved not in state.dead)
        kept = frozenset(it for it in live if it.value is not None or "keep deletions" in rules)
        yield "begin a compaction", state._replace(job=(file, kept))
    if state.job and state.job[0] in state.files:
        read, kept = state.job
        dead = state.dead if "carry marks" in rules else state.dead - {it.saved for it in kept}
        yield "commit it", state._replace(files=(*(it for it in state.files if it != read), kept), dead=dead, job=None)


def steps(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    for row in [Row(version, state.saved, value) for version in (1, 2) for value in (0, 1, None)]:
        if state.saved < MOST_ROWS:
            yield f"save {row.value} at version {row.version}", save(state, row, rules)
    yield from compactions(state, rules)
    if not (winner := state.winner):
        return
    if winner.value is not None:
        deletion = winner._replace(value=None)
        left = {deletion} if "erase in place" in rules else set()
        files = tuple(it - {winner} | left if winner in it else it for it in state.files)
        yield "erase", state._replace(winner=deletion, files=files)
    else:
        files = () if "forget together" in rules else tuple(it - {winner} for it in state.files)
        yield "forget", state._replace(winner=None, files=files)


def is_right(state: State, rules: frozenset[str]) -> bool:
    for wanted in (0, 1):
        candidates = [it for it in state.rows() if it.value == wanted or "filter last" in rules]
        chosen = sorted(candidates, key=lambda it: (it.version, it.saved if "rank" in rules else 0))[-1:]
        unmarked = [it for it in state.rows() if it.saved not in state.dead]
        expected = [state.winner] if state.winner and state.winner.value == wanted else []
        if any([it for it in rows if it.value == wanted] != expected for rows in (chosen, unmarked)):
            return False
    return True


check(RULES, State(), steps, is_right)

"""Waiting for something that must happen."""

import time


def wait(what, attempt, seconds=300):
    """The first thing that `attempt` returns. The limit only tells slow from stuck."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {seconds} s, still waiting until {what}")
        time.sleep(.25)
    return result

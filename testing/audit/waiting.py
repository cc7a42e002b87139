"""Waiting for something to happen."""

import time


def poll(attempt, seconds):
    """The first true value that `attempt` returns, or its last false one once the time is up."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()) and time.monotonic() <= deadline:
        time.sleep(.25)
    return result


def wait(what, attempt, seconds=300):
    """Like `poll`, for something that must happen. The limit only tells slow from stuck."""
    if not (result := poll(attempt, seconds)):
        raise TimeoutError(f"after {seconds} s, still waiting until {what}")
    return result

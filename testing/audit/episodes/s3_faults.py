"""S3 misbehaves for a share of the requests: alone, and also during storms. The usual rules hold, since no object is harmed."""

import contextlib
import threading
import time

from ..s3_proxy import ILLNESSES

SECONDS = 6


def afflict(nemesis, illness, share, pause):
    start = nemesis.record.now()
    nemesis.cluster.s3_proxy.set(illness, share)
    pause()
    nemesis.cluster.s3_proxy.set(None)
    nemesis.record.add("fault", start, what=f"S3: {illness}", nodes=["s3"], share=share)


def alone(nemesis, illness):
    afflict(nemesis, illness, nemesis.rng.choice([.1, .3]), lambda: time.sleep(SECONDS))
    nemesis.recover()


@contextlib.contextmanager
def meanwhile(nemesis):
    rng, stop = type(nemesis.rng)(nemesis.rng.random()), threading.Event()

    def misbehave():
        while not stop.wait(rng.uniform(0, SECONDS)):
            afflict(nemesis, rng.choice(ILLNESSES), rng.choice([.02, .1, .3, 1]), lambda: stop.wait(rng.uniform(.5, SECONDS)))

    thread = nemesis.spawn(misbehave)
    try:
        yield
    finally:
        stop.set()
        thread.join()


KINDS = [(alone, illness) for illness in ILLNESSES]

"""The clients that ask. Each runs in a thread until `stop` is set."""

import concurrent.futures
import functools
import threading
import time

from . import native, questions
from .data import DAY, HOUR, MINUTE, SECOND
from .table import now_ms


def sliding(rng):
    """A function that gives a window each time it is called. Both ends move."""
    began = now_ms()
    if rng.random() < .7:
        width = rng.choice([20 * SECOND, MINUTE, MINUTE, 150 * SECOND, 150 * SECOND, 5 * MINUTE, 5 * MINUTE, rng.choice([HOUR, DAY])])
        ahead, step = rng.choice([0, 0, -7 * SECOND, MINUTE]), rng.choice([1, 1, SECOND])
        return lambda: [(now := now_ms() // step * step) - width, now + ahead]
    # Over history, and faster than the clock, so that it crosses the bounds of hours too.
    width, speed = rng.choice([(20 * MINUTE, 20), (90 * MINUTE, 60), (26 * HOUR, 300)])
    end = began - rng.randrange(speed * 40 * SECOND, speed * 120 * SECOND)
    return lambda: [(to := end + (now_ms() - began) * speed) - width, to]


def wide(rng):
    """Like `sliding`, but mostly with more rows than an estimate may read."""
    width = rng.choice([HOUR, 3 * HOUR, DAY, 3 * DAY, 6 * DAY])
    return rng.choice([sliding(rng), lambda: questions.ALL_TIME] + [lambda: [(now := now_ms()) - width, now + MINUTE]] * 3)


def dashboard(table, rng, pace, stop):
    """Asks one thing of one broker again and again, which is what caches are for, and then something else."""
    while not stop.is_set():
        q, window, host = questions.draw(rng), sliding(rng), rng.choice(table.cluster.brokers)
        how = dict(summaries=rng.random() < .7, partial=rng.random() < .4)
        relative = rng.random() < .15 and dict(relative=True, window=[-rng.choice([30, 90, 200]) * SECOND, 0])
        for _ in range(rng.choice([8, 15, 25, 40, 40, 200])):
            table.ask(q | (relative or dict(window=window())), host, **how)
            if stop.wait(rng.expovariate(1 / pace)):
                break


def bulk_dashboard(table, rng, stop):
    """A dashboard over the bulk, which is expensive to compute, and which is often left for longer than rows stay in the tail."""
    while not stop.is_set():
        q, host, summaries = questions.draw(rng), rng.choice(table.cluster.brokers), rng.random() < .3
        width = rng.choice([5 * DAY - HOUR, 5 * DAY - 5 * HOUR, 6 * DAY])
        for _ in range(rng.randrange(5, 30)):
            table.ask(q | dict(window=[(now := now_ms()) - width, now]), host, summaries=summaries, partial=rng.random() < .3)
            if stop.wait(rng.choice([1, 3, 10, 25, 45]) * rng.uniform(.7, 1.3)):
                break


def analyst(table, rng, pace, stop):
    """Asks something new each time, with or without caches and summaries, and sometimes with too short a timeout."""
    while not stop.wait(rng.expovariate(1 / pace)):
        q = questions.draw(rng) | dict(window=sliding(rng)())
        if rng.random() < .04:
            q = questions.census()
        elif q["kind"] == "top" and rng.random() < .02:
            q |= dict(limit=rng.choice([None, 20_000]), offset=0, window=[now_ms() - 30 * SECOND, now_ms()])
        table.ask(q, cache=rng.random() < .4, summaries=rng.random() < .7, partial=rng.random() < .5,
                  timeout=rng.choice([20_000] * 8 + [2000, 15]))


def druid_or_postgres_client(table, rng, pace, stop):
    """Asks as Druid's and PostgreSQL's clients do. Their answers do not say what they have read, so each question is either
    a census, whose answer shows it, or is only about batches that are known to be saved."""
    while not stop.is_set():
        via = rng.choice(["pg", "pg-prepared", "druid-sql", "native", "native"])
        q = questions.census() if rng.random() < .25 else questions.draw(rng, simple=via == "native" and rng.random() < .5)
        if via == "native" and not native.can_put(q):
            continue
        window, host, where = sliding(rng), rng.choice(table.cluster.brokers), q["where"]
        for i in range(rng.randrange(3, 12)):
            if q["kind"] != "census" and i % 4 == 0:
                q = q | dict(where=where + [["batch", "<", table.first_unsaved_batch()]])
            table.ask(q | dict(window=window()), host, via)
            if stop.wait(rng.expovariate(1 / pace)):
                break


def estimator(table, rng, pace, stop):
    """Allows estimates. It follows one question for a while as a dashboard does, or puts it to all brokers at once."""
    while not stop.is_set():
        q, window, hosts = questions.estimable(rng), wide(rng), table.cluster.brokers
        q |= rng.choice([{}] * 18 + [dict(estimate=None, aggs=[questions.COUNT], order=[], limit=None, keys=[], offset=0), dict(budget=None)])
        how = dict(cache=rng.random() < .5, summaries=rng.random() < .8, partial=rng.random() < .4,
                   via="async" if table.cluster.options.long_queries and rng.random() < .1 else "v1")
        how["partial"] &= how["via"] == "v1"
        hosts = hosts if rng.random() < .25 else [rng.choice(hosts)]
        for _ in range(rng.choice([1, 2, 4, 12]) if how["cache"] else 1):
            with concurrent.futures.ThreadPoolExecutor() as pool:
                list(pool.map(functools.partial(table.ask, q | dict(window=window()), **how), hosts))
            if stop.wait(rng.expovariate(1 / pace)):
                break


def druid_or_postgres_estimator(table, rng, pace, stop):
    """Allows estimates as Druid's and PostgreSQL's clients do. As with `druid_or_postgres_client`, it asks only about batches that are known to be saved."""
    while not stop.wait(rng.expovariate(1 / pace)):
        q = questions.estimable(rng, named_sample=False)
        q |= dict(window=wide(rng)(), where=q["where"] + [["batch", "<", table.first_unsaved_batch()]])
        protocols = ["pg", "pg-prepared"] if q["estimate"] == "functions" else ["native"] * 2 * native.can_put(q)
        table.ask(q, via=rng.choice(protocols + ["druid-sql"]), cache=rng.random() < .5)


def async_client(table, rng, pace, stop):
    """Asks asynchronous queries."""
    while not stop.wait(rng.expovariate(1 / pace)):
        q = questions.census() if rng.random() < .3 else questions.draw(rng) | dict(window=sliding(rng)())
        table.ask(q, via="async", cache=False, summaries=rng.random() < .5, timeout=HOUR)


def exporter(table, rng, pace, stop):
    """Exports raw rows, or all groups of a group-by. As with `druid_or_postgres_client`, the answer does not say what it has read."""
    hosts = [host for host in table.cluster.brokers if host != table.cluster.small_broker]
    while not stop.wait(rng.expovariate(1 / pace)):
        q = questions.census()
        if rng.random() < .4:
            q = questions.question("groups", [rng.choice(["flat", "uid"])], [questions.COUNT, questions.SUM_V],
                                   where=[["batch", "<", table.first_unsaved_batch()]])
        table.ask(q | dict(window=sliding(rng)()), rng.choice(hosts), "export", cache=False)


def open_loop_client(table, rng, pace, stop):
    """Asks without waiting for replies. So a broker that wakes up finds questions that were sent after others had moved on."""
    def ask_once(host, offsets):
        if offsets:
            return table.read_offsets()
        table.ask(questions.census(window=[now_ms() - 12 * SECOND, now_ms() + MINUTE]), host, timeout=8000)

    threads = []
    while not stop.is_set():
        threads = [thread for thread in threads if thread.is_alive()]
        threads.append(threading.Thread(target=ask_once, args=(rng.choice(table.cluster.brokers), rng.random() < .1), daemon=True))
        threads[-1].start()
        time.sleep(pace / 12)
    for thread in threads:
        thread.join()

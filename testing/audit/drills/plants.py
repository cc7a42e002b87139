"""Wrongs done on purpose, to show that the drills' rules see them. As in `audit.plants`, each has a table of its own name."""

import copy
import functools
import signal
import threading
import time

import numpy as np

from .. import data, questions
from ..data import MINUTE, SECOND
from ..episodes.side_table import definite
from ..plants import through_proxy
from ..table import now_ms
from ..waiting import wait
from . import expiry, rules, schedule
from .faults import damaged_until_repair, delete_every_copy, rolling_restart
from .workload import STEP, DrillChanger, GrowingTable

EVENTS_PER_SECOND = 40


def record_drill(table, start, what, is_single):
    """A drill that excuses only this table's answers. No fault is really caused."""
    table.record.add("drill", start, table=table.name, what=what, nodes=["ingester-0"], hosts=[], is_single=is_single)


def refuse(table, status, code):
    through_proxy(table, questions.census(), lambda request, forward: dict(code=code), status)


def overload(table, changer):
    """A query is refused under a single fault. In a storm, overload would be an excuse."""
    start = table.record.now()
    refuse(table, 429, "overloaded")
    record_drill(table, start, "kill", is_single=True)


def wrong_status(table, changer):
    """A query may fail, but its status does not go with its code."""
    start = table.record.now()
    refuse(table, 500, "unavailable")
    record_drill(table, start, "split", is_single=False)


def mostly_refused(table, changer):
    """Most queries fail, each with a good excuse."""
    start = table.record.now()
    for _ in range(10):
        refuse(table, 503, "unavailable")
    record_drill(table, start, "split", is_single=False)


def answer_late(table, promise):
    """Repeats an answer once an event that it lacks is older than the promise allows."""
    kept = []
    table.record.add("timed", table=table.name)
    through_proxy(table, questions.census(), lambda request, forward: kept.append(forward(request)) or kept[0])
    sent = sum(table.sent)
    wait("more is saved", lambda: sum(table.insist(questions.census())["offsets"]) > sent)
    time.sleep(rules.LIMIT_SECONDS[promise] + 1)
    through_proxy(table, questions.census(), lambda request, forward: kept[0])


def slow_to_show(table, changer):
    answer_late(table, "fresh")


def slow_to_resume(table, changer):
    start = table.record.now()
    answer_late(table, "resumes")
    record_drill(table, start, "pause", is_single=True)


def bad_load_accepted(table, changer):
    """The bad line is taken out of a load that must be refused."""
    send = changer.send_rows
    changer.send_rows = lambda rows, window, last_line: send(rows, window)
    changer.bad_load(changer.choose_focus())


def lost_column(table, changer):
    """A column is added, and then dropped behind the record's back."""
    before = table.file
    changer.update(None)
    changer.call("PUT", "?confirm=true", table.file | dict(columns=before["columns"]))
    table.record_definition()


def zero_for_null(table, changer):
    """A row that is older than a column is listed with 0 there."""
    def tamper(request, forward):
        reply = forward(request)
        next(row for row in reply["rows"] if row[-1] is None)[-1] = 0
        return reply

    changer.update(None)
    through_proxy(table, questions.listing(table.added_columns), tamper)


def late_loss(table, changer):
    """One very late event is deleted."""
    def late_events():
        offsets = table.insist(questions.census())["offsets"]
        rows = np.fromfile(table.record.dir / f"{table.name}.rows", data.ROW)
        return rows[(rows["__time"] < table.began - 10 * MINUTE) & ~rows["bad"] & (rows["seq"] < np.take(offsets, rows["src"]))].tolist()

    event = dict(zip(data.ROW.names, wait("a late event is saved", late_events)[0]))
    changer.post("delete", dict(where=f"src = {event['src']} AND seq = {event['seq']}"))


def lost_replacement(table, changer):
    """A replacement is rolled back behind the record's back."""
    changer.post("rollback", dict(version=changer.replace(changer.choose_focus())["version"]))


def late_fence(table, changer):
    """A replacement takes its fence when it finishes, and so hides the events that came while it was open."""
    start, finish = now_ms() // STEP * STEP, changer.finish_replacement

    def begin_again_and_finish(begun):
        offsets = table.insist(questions.census())["offsets"]
        wait("more is saved", lambda: sum(table.insist(questions.census())["offsets"]) > sum(offsets) + EVENTS_PER_SECOND)
        return finish(changer.begin_replacement(window))

    window, changer.finish_replacement = [start, start + 60 * STEP], begin_again_and_finish
    changer.slow_empty_replace(window)


def overstated_gap(table, changer):
    """A partial answer still counts the rows of the interval that it names as missing."""
    gap = {"from": questions.iso(0), "to": questions.iso(now_ms())}
    through_proxy(table, questions.census(), lambda request, forward: forward(request) | dict(complete=False, missing=[gap]), partial=True)


def honest_drills(table, changer):
    """The control. It rolls back the last replacement but one, after a deletion."""
    first, second = ([minute, minute + MINUTE] for minute in table.old_minutes[:2])
    changer.add_rows(first)
    replacement = changer.replace(first)
    changer.replace(second)
    changer.delete(first, [["v", "<", 0]])
    changer.rollback(replacement)
    changer.update(None)
    changer.bad_load(first)
    changer.slow_empty_replace(second)
    table.record_definition()
    through_proxy(table, questions.listing(table.added_columns), lambda request, forward: forward(request))


def send_and_await(table, ages_ms):
    """Returns the first answer that has read those events."""
    def attempt():
        answer = table.ask()
        return answer["status"] == 200 and answer["reply"]["as_of"]["offsets"][table.name].get("0") == table.sent and answer

    table.send(ages_ms)
    return wait("the events are saved", attempt)


def record_again(table, answer, rows):
    table.record.add("expiring answer", table=table.name, generation=0, is_dropped=False, status=200, reply=answer["reply"] | dict(rows=rows))


def early_expiry(table):
    """A row is deleted within its retention."""
    send_and_await(table, [-10 * MINUTE] * 2)
    table.insist("POST", f"/v1/tables/{table.name}/delete", dict(where="id = 0"), (200,))
    send_and_await(table, [0])


def no_expiry(table):
    """Rows stay long after their retention."""
    send_and_await(table, [expiry.RETENTION_MS + expiry.OVERDUE_MS + SECOND])
    for _ in range(expiry.OVERDUE_ANSWERS):
        wait("it is answered", lambda: table.ask()["status"] == 200)


def back_from_expiry(table):
    answer = send_and_await(table, [expiry.RETENTION_MS + SECOND])
    record_again(table, answer, [])
    record_again(table, answer, answer["reply"]["rows"])


def expiring_twice(table):
    answer = send_and_await(table, [0])
    record_again(table, answer, answer["reply"]["rows"] * 2)


def aborted_counts(table):
    """Events that are on record as aborted are appended."""
    def append_and_deny(lines):
        type(table).append(table, lines)

    table.append = append_and_deny
    send_and_await(table, [0])


def drop_ignored(table):
    wait("it is answered", lambda: table.ask(is_dropped=True)["status"] == 200)


def honest_expiry(table):
    """The control."""
    send_and_await(table, [0, 0])


def no_repair(drills):
    """A damaged file is one that no node knows of, so it stays damaged."""
    def damage(cluster, rng, nodes):
        file = cluster.dir / "unknown.seg"
        file.write_bytes(b"sound")
        with damaged_until_repair(rng, [file], timeout=1):
            yield

    drills.perform(schedule.Drill("damage", damage, list, False))


def unclean_exit(drills):
    """A node is killed where it should get SIGTERM."""
    node = drills.cluster.of("server")[0]
    node.stop = lambda _signal=None: type(node).stop(node)
    drills.perform(schedule.Drill("rolling_restart", rolling_restart, lambda: [node], False))
    del node.stop


def crash(drills):
    node, over = drills.cluster.of("server")[0], threading.Event()
    process, watcher = node.process, drills.spawn(drills.restart_dead_nodes, over)
    process.send_signal(signal.SIGKILL)
    wait("the node runs again", lambda: node.process is not process)
    over.set()
    watcher.join()


def deleted_file(drills):
    """Every copy of a table's only segment is deleted before the last answers. The cluster is never healthy again, so this comes last."""
    table = GrowingTable(drills.cluster, drills.record, "deleted_file")
    DrillChanger(table, drills.rng).add_rows([table.old_minutes[0], table.old_minutes[0] + STEP])
    _, reply = definite(drills.cluster, "/v1/sql", dict(query=f"SELECT segment FROM sys.segments WHERE table_name = '{table.name}'"))
    delete_every_copy(drills.cluster, drills.rng, {name for name, in reply["rows"]})
    drills.check_last_answers(table)


# Each plant, and the promise that the judge must find broken. The three kinds take different arguments.
IN_TABLES = {overload: "no-failed-query", wrong_status: "honest-errors", mostly_refused: "coverage", slow_to_show: "fresh",
             slow_to_resume: "resumes", bad_load_accepted: "refused", lost_column: "one-version", zero_for_null: "exact",
             late_loss: "no-loss", lost_replacement: "one-version", late_fence: "no-loss", overstated_gap: "partial", honest_drills: None}
IN_EXPIRY = {early_expiry: "expiry", no_expiry: "expiry", back_from_expiry: "expiry", expiring_twice: "expiry", aborted_counts: "expiry",
             drop_ignored: "expiry", honest_expiry: None}
IN_CLUSTER = {no_repair: "restored", unclean_exit: "stays-up", crash: "stays-up", deleted_file: "recovers"}
PLANTS = IN_TABLES | IN_EXPIRY | IN_CLUSTER


def plant_in_table(run, plant, rng):
    table, stop = GrowingTable(run.cluster, run.record, plant.__name__), threading.Event()
    producer = run.spawn(table.produce, 0, EVENTS_PER_SECOND, rng.getrandbits(32), stop)
    try:
        wait("events are saved", lambda: table.insist(questions.census())["offsets"][0] > 5)
        plant(table, DrillChanger(table, rng))
        table.insist(questions.census())
    finally:
        stop.set()
        producer.join()


def plant_in_expiry(run, plant, rng):
    table = expiry.ExpiringTable(run.cluster, run.record, rng, plant.__name__)
    table.create(retention_ms=60 * MINUTE)  # Longer than the rules take it to be, so that only a plant removes rows.
    plant(table)


def plant_all(run):
    threads = [run.spawn(plant_in_table, run, plant, run.fork()) for plant in IN_TABLES]
    threads += [run.spawn(plant_in_expiry, run, plant, run.fork()) for plant in IN_EXPIRY]
    for thread in threads:
        thread.join()
    for plant in IN_CLUSTER:
        drills = schedule.Drills(run)
        drills.record = copy.copy(run.record)
        drills.record.broken = functools.partial(run.record.broken, table=plant.__name__)
        plant(drills)

#!/usr/bin/env python3
"""With Kafka 20 ms away, a partition of 1 MB/s falls behind without end, and a backlog is read at a few hundred kB/s.

Promise: docs/guides/log.md, "Keep the topic's retention above the longest outage that you want to survive". A partition that
cannot keep up loses events to any retention.
Cause: a client asks for 8 KiB at a time until it knows how far the records expand (log/src/kafka/expansion.rs). A partition leaves
the shared client only after a large fetch, which small replies never make, and its own client first reads 16 MiB in that way.
Right: a partition that lags gets larger replies soon.
"""
from _known import *
import queue, random

ROUND_TRIP, PER_TICK, TICKS = 0.02, 25, 3000
FAR = """listeners=CONTROLLER://127.0.0.1:9093,PLAINTEXT://127.0.0.1:9092,FAR://127.0.0.1:9094
advertised.listeners=PLAINTEXT://127.0.0.1:9092,FAR://127.0.0.1:9095
listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,FAR:PLAINTEXT"""


def start(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pipe(source, target, delay):
    """Copies bytes, each `delay` later than it came."""
    waiting = queue.Queue()

    def send():
        try:
            while (item := waiting.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                target.sendall(item[1])
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start(send)
    try:
        while data := source.recv(MIB):
            waiting.put((time.time() + delay, data))
    except OSError:
        pass
    waiting.put((0, b""))


def relay(listener):
    while True:
        client, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", 9094))
        start(pipe, client, broker, ROUND_TRIP)
        start(pipe, broker, client, 0)


def main():
    from confluent_kafka import Producer
    with Cluster("--threads", "2", "--memory", "1GiB") as cluster:
        kafka = Kafka(cluster, FAR)
        start(relay, socket.create_server(("127.0.0.1", 9095)))
        kafka.create("t")
        cluster.create("t", {"n": "long"}, source={"kafka": "127.0.0.1:9095"})
        producer = Producer({"bootstrap.servers": kafka.address, "log_level": 0, "batch.size": 4096})
        produce = lambda n: producer.produce("t", json.dumps({"__time": now_ms(), "n": n, "pad": "%0350x" % random.getrandbits(1400)}))
        produce(0)
        need(producer.flush(30) == 0 and until(lambda: one(cluster, "SELECT COUNT(*) FROM t") == [1], 60), "the first event was not read")
        began, sent = time.time(), 1 + TICKS * PER_TICK
        for tick in range(TICKS):
            time.sleep(max(0, began + tick / 100 - time.time()))
            for n in range(PER_TICK):
                produce(n)
        need(producer.flush(30) == 0, "Kafka took no records")
        ended = time.time()
        until(lambda: one(cluster, "SELECT COUNT(*) FROM t") == [sent], 20)
        read = need(one(cluster, "SELECT COUNT(*) FROM t"), "the query failed")[0]
        print(f"{read} events were read {time.time() - ended:.1f} s after the last was sent")
        promised(read == sent, f"20 s after half a minute of 1 MB/s, {read} of {sent} events have been read")


run(main)

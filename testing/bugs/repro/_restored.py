"""What the reproductions about a restored Kafka share. They use the table and topic `t`."""
from _known import *

BEGAN = now_ms()
events = lambda kind, number, pad=0: [(json.dumps({"__time": BEGAN, "kind": kind, "n": n, "pad": "x" * pad}), BEGAN) for n in range(number)]
count = lambda c, kind: (one(c, f"SELECT COUNT(*) FROM t WHERE kind = '{kind}'") or [None])[0]
is_stopped = lambda c: any(partition["state"] == "stopped" for partition in table_status(c, "t").get("partitions", []))


def restored(c, kafka, lost, again):
    """Runs `lost`, puts Kafka's disk back to before that, and runs `again` while no ingester looks."""
    kafka.stop()
    subprocess.run(["cp", "-r", "--sparse=always", kafka.disk, kafka.disk + ".backup"])
    kafka.start()
    lost()
    for ingester in c.role("ingester"):
        c.signal(ingester, signal.SIGKILL)
    kafka.stop()
    shutil.rmtree(kafka.disk)
    os.rename(kafka.disk + ".backup", kafka.disk)
    kafka.start()
    again()
    for ingester in c.role("ingester"):
        c.restart(ingester)

"""Sends made-up OpenRTB 2.6 bid requests of the last half hour to Kafka, and prints how many impressions they offer."""

import collections
import json
import random
import sys
import time

from kafka import KafkaProducer

SITES = [("News.example", ["IAB12", "IAB11"]), ("recipes.example", ["IAB8"]), ("scores.example", ["IAB17", "IAB12"])]
SIZES = [(300, 250), (728, 90), (320, 50)]


def impression(rng, number):
    offer = {"id": str(number + 1), "tagid": rng.choice(["top", "side", "end"]), "secure": 1,
             "ext": {"viewability": rng.randrange(100), "gpid": f"/site/{number}"}}
    # Some exchanges send numbers as strings.
    floor = round(rng.expovariate(1), 2)
    offer["bidfloor"] = str(floor) if rng.random() < .1 else floor
    if rng.random() < .2:
        return offer | {"video": {"mimes": ["video/mp4"], "maxduration": 30}}
    width, height = rng.choice(SIZES)
    return offer | {"banner": {"w": width, "h": height, "pos": 1}}


def request(rng):
    domain, categories = rng.choice(SITES)
    return {"id": f"{rng.getrandbits(64):016x}", "at": 1, "tmax": 120, "cur": ["USD"], "test": int(rng.random() < .02),
            "imp": [impression(rng, number) for number in range(rng.choice([1, 1, 2, 4]))],
            "site": {"domain": domain, "cat": categories, "publisher": {"id": domain.split(".")[0].lower()}},
            "device": {"os": rng.choice(["Android", "iOS", "Windows"]), "geo": {"country": rng.choice(["USA", "DEU", "BRA"])}},
            "user": {"id": f"u{rng.randrange(5000)}"}}


def main(servers="127.0.0.1:9092", count="20000"):
    rng, producer, offered = random.Random(1), KafkaProducer(bootstrap_servers=servers), collections.Counter()
    start = int(time.time() * 1000) - 1_800_000
    for number in range(int(count)):
        sent = request(rng)
        producer.send("bid-requests", json.dumps(sent).encode(), headers=[("exchange", rng.choice([b"north", b"south"]))],
                      timestamp_ms=start + number * 1_800_000 // int(count))
        offered.update("video" if "video" in offer else "banner" for offer in sent["imp"] if not sent["test"])
    producer.close()
    print(json.dumps(offered))


if __name__ == "__main__":
    main(*sys.argv[1:])

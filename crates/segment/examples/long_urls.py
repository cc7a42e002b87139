#!/usr/bin/env python3
"""Prints tracking URLs of about 1 kB, one a line, for `measure --lines`. Usage: long_urls.py COUNT"""

import base64
import random
import sys
import urllib.parse
import uuid

random.seed(1)
SYLLABLES = [consonant + vowel for consonant in "bcdfghklmnprstvw" for vowel in ("a", "e", "i", "o", "u", "er", "an")]
WORDS = ["".join(random.choices(SYLLABLES, k=random.randint(2, 4))) for _ in range(20_000)]


def skewed(items):
    """An item whose frequency falls as 1 / rank."""
    return items[int(len(items) ** random.random()) - 1]


def words(count, separator):
    return separator.join(skewed(WORDS) for _ in range(count))


def parameter_values():
    return [words(random.randint(1, 3), "_") for _ in range(random.choice([2, 3, 5, 10, 300]))]


HOSTS = [f"www.{words(2, '-')}.com" for _ in range(500)]
PARAMETERS = [(f"utm_{words(1, '')}", parameter_values()) for _ in range(24)]
AGENTS = [
    f"Mozilla/5.0 ({system}) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/{version}.0.0.0 Safari/537.36"
    for version in range(140, 100, -1)
    for system in ("Windows NT 10.0; Win64; x64", "Linux; Android 10; K", "Macintosh; Intel Mac OS X 10_15_7")
]

for row in range(int(sys.argv[1])):
    query = [(name, skewed(values)) for name, values in PARAMETERS] + [
        ("session", uuid.UUID(int=random.getrandbits(128))),
        ("click", base64.urlsafe_b64encode(random.randbytes(24)).decode()),
        ("time", 1_799_064_000_000 + 37 * row),
        ("referrer", f"https://{skewed(HOSTS)}/{words(3, '/')}"),
        ("agent", skewed(AGENTS)),
    ]
    print(f"https://{skewed(HOSTS)}/{words(2, '/')}/{words(4, '-')}?{urllib.parse.urlencode(query)}")

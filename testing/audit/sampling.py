"""Which rows a sample keeps, and for how many rows each stands, as docs/concepts/samples.md defines it."""

import numpy as np
import xxhash

from .data import NULL, STRINGS, text
from .model import millis

DENSEST_LEVEL = 3
LEVELS = range(DENSEST_LEVEL, 31, 3)
VALUE_SEED = 0x73616D706C65


def mix(seed, n):
    """Output number `n` of SplitMix64."""
    z = np.asarray(seed, "u8") + (np.atleast_1d(n).astype("u8") + 1) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ z >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> 27) * np.uint64(0x94D049BB133111EB)
    return z ^ z >> 31


def leading_zeros(hashes):
    """Counts up to 53, which is as many bits as a double holds exactly."""
    return 53 - np.frexp((hashes >> 11).astype(float))[1]


def draws_of_events(table, partitions, offsets):
    zeros = leading_zeros(mix(mix(xxhash.xxh3_64_intdigest(table.encode()), partitions), offsets))
    return np.where(zeros < DENSEST_LEVEL, 0, zeros)


def by_row(sample, column):
    """For how many rows each row stands in that sample, or 0 if it is not kept. `column` gives the rows' values by name."""
    weight = 0
    for weighted in sample["weights"]:
        values = column(weighted["column"])
        size = np.where(values == NULL, 0, np.abs(values / (4 if weighted["column"] == "d" else 1)))
        fraction, exponent = np.frexp(size)
        weight = np.maximum(weight, np.where(size > 0, exponent - (fraction == .5) - weighted["scale_log2"], 0))
    needed = np.where(sample["level"] - weight < DENSEST_LEVEL, 0, sample["level"] - weight)
    stands_for = np.where(column("__draw") >= needed, 2. ** needed, 0)
    if "intervals" not in sample:
        return stands_for
    times, sampled = column("__time"), False
    for interval in sample["intervals"]:
        sampled = sampled | (times >= millis(interval["from"])) & (times < millis(interval["to"]))
    return np.where(sampled, stands_for, 1)


def by_value(sample, column):
    """Like `by_row`, for the sample of one column's values."""
    values = column(sample["column"])
    if sample["column"] in STRINGS:
        codes, places = np.unique(values, return_inverse=True)
        hashes = np.array([xxhash.xxh3_64_intdigest(text(code).encode(), VALUE_SEED) for code in codes.tolist()], "u8")[places]
    else:
        hashes = mix(VALUE_SEED, values)
    return np.where((leading_zeros(hashes) >= sample["level"]) & (values != NULL), 2. ** sample["level"], 0)

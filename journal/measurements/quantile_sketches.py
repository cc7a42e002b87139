"""Models sketches of quantiles on many distributions, and prints the tables of journal/quantile-sketches.md.

It needs the packages numpy and datasketches, and takes a few minutes.
"""
from collections.abc import Callable
from functools import partial
from typing import Any

import datasketches
import numpy as np

Array = np.ndarray
# A sketch merges the parts in the order given, and returns its answers for FRACTIONS and its stored bytes.
Sketch = Callable[[list[Array]], tuple[Array, int]]
FRACTIONS = np.append(np.arange(1, 100) / 100, 0.999)
RANDOM = np.random.default_rng(1)


def keys(values: Array) -> Array:
    return np.asarray(np.abs(values).view(np.int64) * np.where(values < 0, -1, 1))


def values_of(keys: Array) -> Array:
    return np.asarray(np.abs(keys).view(np.float64) * np.where(keys < 0, -1, 1))


def rounded(keys: Array, dropped: int) -> Array:
    """As `rounded` in crates/scan/src/sketch/quantiles/mod.rs."""
    nearest = (np.abs(keys) + (1 << 45)) >> 46 << 46
    distance = np.abs(keys) - nearest
    return np.asarray(np.sign(keys) * (nearest + np.sign(distance) * (np.abs(distance) >> dropped << dropped)))


def varint_bytes(*lists: Array) -> int:
    return int(sum(np.ceil(np.log2(np.abs(numbers.astype(float)) + 2) / 7).sum() for numbers in lists))


def at_ranks(counts: Array) -> Array:
    return np.asarray(np.searchsorted(np.cumsum(counts), np.ceil(FRACTIONS * counts.sum() - 1e-6)))


def buckets(values: Array) -> tuple[Array, Array, int, int]:
    """Today's sketch: its buckets, their counts, the dropped bits, and its bytes."""
    exact = np.unique(keys(values))
    is_spread = len(np.unique(rounded(exact, 46))) > 256
    fits = (bits for bits in range(43) if not is_spread and np.count_nonzero(np.diff(rounded(exact, bits))) < 2048)
    dropped = next(fits, 43)
    found, counts = np.unique(rounded(keys(values), dropped), return_counts=True)
    bits = int(np.bitwise_or.reduce(found))
    return found, counts, dropped, varint_bytes(np.diff(found // (bits & -bits)), counts)


def today(parts: list[Array]) -> tuple[Array, int]:
    values = np.concatenate(parts)
    found, counts, _, size = buckets(values)
    return values_of(found[at_ranks(counts)]).clip(values.min(), values.max()), size


def with_sample(kept: int, parts: list[Array]) -> tuple[Array, int]:
    """Today's buckets, and the distinct values with the least hashes, which place an answer within its bucket."""
    values = np.concatenate(parts)
    found, counts, dropped, size = buckets(values)
    exact, times = np.unique(keys(values), return_counts=True)
    mixed = exact.view(np.uint64)
    for _ in range(3):
        mixed = (mixed ^ mixed >> np.uint64(31)) * np.uint64(0x9E3779B97F4A7C15)
    sample = np.sort(np.argsort(mixed)[:kept])
    exact, times, answers = exact[sample], times[sample], []
    for fraction, place in zip(FRACTIONS, at_ranks(counts)):
        inside = rounded(exact, dropped) == found[place]
        share = (fraction * len(values) - counts[:place].sum()) / counts[place]
        seen = np.cumsum(times[inside])
        answers.append(exact[inside][np.searchsorted(seen, min(share, 1) * seen[-1])] if inside.any() else found[place])
    return values_of(np.array(answers)), size + (varint_bytes(np.diff(exact), times) if dropped else 0)


def q_digest(parts: list[Array]) -> tuple[Array, int]:
    """Ranges of the bits of a double. Two halves are joined while they and their parent have at most a 2,000th of the values,
    but never beyond 10 significant bits, which keeps today's bound on the value."""
    nothing = np.zeros(0, np.int64)
    levels, total = [(nothing, nothing)] * 44, 0

    def summed(*lists: tuple[Array, Array]) -> tuple[Array, Array]:
        found, places = np.unique(np.concatenate([it[0] for it in lists]), return_inverse=True)
        return found, np.bincount(places, np.concatenate([it[1] for it in lists])).astype(np.int64)

    for part in parts:
        total += len(part)
        levels[0] = summed(levels[0], (keys(part), np.ones(len(part))))
        for level in range(43):
            nodes, counts = levels[level]
            parents, family = summed((nodes >> 1, counts), levels[level + 1])
            moves = family[np.searchsorted(parents, nodes >> 1)] <= max(1, total // 2000)
            levels[level + 1] = summed((nodes[moves] >> 1, counts[moves]), levels[level + 1])
            levels[level] = nodes[~moves], counts[~moves]
    middles = np.concatenate([(nodes << level) + (1 << level >> 1) for level, (nodes, _) in enumerate(levels)])
    order, counts = np.argsort(middles), np.concatenate([it[1] for it in levels])
    size = sum(varint_bytes(np.diff(nodes, prepend=0), counts) for nodes, counts in levels)
    return values_of(middles[order][at_ranks(counts[order])]), size


def library(new: Callable[[], Any], is_clamped: bool, parts: list[Array]) -> tuple[Array, int]:
    """A sketch of Apache DataSketches. If it `is_clamped`, today's sketch is kept too, and bounds the answer's value."""
    merged = new()
    for part in parts:
        sketch = new()
        sketch.update(part)
        merged.merge(sketch)
    answers, size = np.array([merged.get_quantile(it) for it in FRACTIONS]), len(merged.serialize())
    if not is_clamped:
        return answers, size
    near, more = today(parts)
    return answers.clip(near - abs(near) / 500, near + abs(near) / 500), size + more


KLL, T_DIGEST = partial(datasketches.kll_doubles_sketch, 400), partial(datasketches.tdigest_double, 200)
SKETCHES: dict[str, Sketch] = {
    "Today": today,
    "With 256 hashed": partial(with_sample, 256),
    "With 4,096 hashed": partial(with_sample, 4096),
    "q-digest": q_digest,
    "KLL": partial(library, KLL, False),
    "With KLL": partial(library, KLL, True),
    "t-digest": partial(library, T_DIGEST, False),
    "With t-digest": partial(library, T_DIGEST, True),
}


def distributions(n: int) -> dict[str, Array]:
    is_far = RANDOM.random(n) < 0.05
    return {
        "Even": RANDOM.uniform(0, 1, n),
        "Bell": RANDOM.normal(130, 32, n),
        "Latencies": RANDOM.lognormal(4, 0.7, n),
        "Whole milliseconds": RANDOM.lognormal(4, 0.7, n).round() + 1,
        "Pareto sizes": (RANDOM.pareto(1.1, n) + 1) * 100,
        "Two bells": np.where(RANDOM.random(n) < 0.7, RANDOM.normal(5, 0.5, n), RANDOM.normal(900, 90, n)),
        "Statuses": RANDOM.choice([200.0, 301, 404, 500, 504], n, p=[0.9, 0.04, 0.035, 0.02, 0.005]),
        "Timeouts": np.where(is_far, RANDOM.normal(30_000, 3, n), RANDOM.lognormal(4, 1, n)),
        "Latitudes": np.where(is_far, RANDOM.uniform(-55, 70, n), RANDOM.normal(48.86, 0.02, n)),
        "Epoch times": (1.8e12 + np.where(is_far, -RANDOM.uniform(0, 1.6e11, n), RANDOM.uniform(0, 3.6e6, n))).round(),
    }


def measure(sketch: Sketch, values: Array) -> str:
    """The worst error of rank and of value, the bytes, and how many answers depend on how the values were merged."""
    ordered = np.sort(values)
    exact = ordered[at_ranks(np.ones(len(values)))]
    runs = [sketch(np.array_split(it, parts)) for it, parts in [(values, 1), (values, 24), (ordered, 24)]]
    answers = np.array([answers for answers, _ in runs])
    low, high = (np.searchsorted(ordered, answers, side) / len(values) for side in ("left", "right"))
    rank, value = np.maximum(low - FRACTIONS, FRACTIONS - high).clip(0).max(), np.abs(answers / exact - 1).max()
    unstable = (answers.min(axis=0) != answers.max(axis=0)).sum()
    return f"{100 * rank:.1f}, {100 * value:.1f}, {runs[1][1] / 1000:.1f}, {unstable}"


if __name__ == "__main__":
    for count in 1_500, 1_000_000:
        print(f"\n| {count:,} values |", " | ".join(SKETCHES), "|\n" + "|---" * (len(SKETCHES) + 1) + "|")
        for name, drawn in distributions(count).items():
            print(f"| {name} |", " | ".join(measure(sketch, drawn) for sketch in SKETCHES.values()), "|", flush=True)

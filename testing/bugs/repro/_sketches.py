"""An oracle for Apache DataSketches' theta sketches and HLLs. It follows their papers and byte layouts, and uses no library."""

import base64
import functools
import struct
from collections.abc import Iterable

MASK = (1 << 64) - 1
SIZE = 16_384
Plain = int | float | str


def _turned(word: int, bits: int) -> int:
    return (word << bits | word >> (64 - bits)) & MASK


def _finished(word: int) -> int:
    for factor in (0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53):
        word = (word ^ word >> 33) * factor & MASK
    return word ^ word >> 33


@functools.cache
def murmur(data: bytes) -> tuple[int, int]:
    """MurmurHash3 of 128 bits, with DataSketches' seed."""
    first, second = 0x87C37B91114253D5, 0x4CF5AD432745937F
    low = high = 9001
    for start in range(0, len(data), 16):
        one, other = struct.unpack("<QQ", data[start : start + 16].ljust(16, b"\0"))
        is_whole = start + 16 <= len(data)
        low ^= _turned(one * first & MASK, 31) * second & MASK
        if is_whole:
            low = ((_turned(low, 27) + high) * 5 + 0x52DCE729) & MASK
        high ^= _turned(other * second & MASK, 33) * first & MASK
        if is_whole:
            high = ((_turned(high, 31) + low) * 5 + 0x38495AB5) & MASK
    low, high = low ^ len(data), high ^ len(data)
    low, high = _finished((low + high) & MASK), _finished((low + 2 * high) & MASK)
    return (low + high) & MASK, (low + 2 * high) & MASK


def _hashes(values: Iterable[Plain | None], encoding: str) -> set[tuple[int, int]]:
    def encoded(value: Plain) -> bytes:
        return value.encode(encoding) if isinstance(value, str) else struct.pack("<d" if isinstance(value, float) else "<q", value)

    return {murmur(encoded(value)) for value in values if value is not None and value != ""}


class Theta:
    """The hashes below a limit."""

    def __init__(self, hashes: Iterable[int], limit: int = MASK >> 1) -> None:
        ordered = sorted(it for it in hashes if it < limit)
        self.hashes, self.limit = set(ordered[:SIZE]), ordered[SIZE] if len(ordered) > SIZE else limit

    @staticmethod
    def of(values: Iterable[Plain | None]) -> "Theta":
        return Theta(low >> 1 for low, _ in _hashes(values, "utf-8"))

    def __and__(self, other: "Theta") -> "Theta":
        return Theta(self.hashes & other.hashes, min(self.limit, other.limit))

    def __sub__(self, other: "Theta") -> "Theta":
        return Theta(self.hashes - other.hashes, min(self.limit, other.limit))

    def estimate(self) -> float:
        return len(self.hashes) / (self.limit / (MASK >> 1))

    def text(self) -> str:
        header = struct.pack("<BBBHBHIfQ", 3, 3, 3, 0, 0x1A, 0x93CC, len(self.hashes), 1.0, self.limit)
        return base64.b64encode(header + b"".join(struct.pack("<Q", it) for it in sorted(self.hashes))).decode()


def _registers(coupons: Iterable[int]) -> list[int]:
    registers = [0] * 4096
    for coupon in coupons:
        registers[coupon & 4095] = max(registers[coupon & 4095], coupon >> 26)
    return registers


def hll_registers(values: Iterable[Plain | None]) -> list[int]:
    return _registers((65 - high.bit_length()) << 26 | low & (1 << 26) - 1 for low, high in _hashes(values, "utf-16-le"))


def registers_in(text: str) -> list[int]:
    """Those of a compact HLL with 4 bits a register."""
    data = base64.b64decode(text)
    has_registers = data[0] == 10
    listed = _registers(coupon for (coupon,) in struct.iter_unpack("<I", data[4 * data[0] + 2048 * has_registers :]))
    packed = [data[6] + (data[40 + slot // 2] >> slot % 2 * 4 & 15) if has_registers else 0 for slot in range(4096)]
    return [max(pair) for pair in zip(listed, packed, strict=True)]

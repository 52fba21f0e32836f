#!/usr/bin/env python3
"""Each request changes one entry in one of eight maps of 400,000 entries."""
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import emit, options, phases  # noqa: E402

MAPS, ENTRIES, PER_CALL = 8, 400_000, 100_000
OPEN, FILL, LOAD, READ_BACK = phases(2)


def main(rng: random.Random, count: int) -> None:
    keys = [f"m{number}" for number in range(MAPS)]
    for key in keys:
        emit(OPEN, "Ledger.open", key)
    for key in keys:
        for first in range(0, ENTRIES, PER_CALL):
            emit(FILL, "Ledger.fill", first, first + PER_CALL, key=key)
    changed = [(rng.choice(keys), rng.randrange(ENTRIES)) for _ in range(count)]
    for key, entry in changed:
        emit(LOAD, "Ledger.add", entry, rng.randint(1, 999), key=key)
    for key, entry in changed[::20]:
        emit(READ_BACK, "Ledger.add", entry, 0, key=key)


if __name__ == "__main__":
    main(*options(__doc__))

#!/usr/bin/env python3
"""Nine requests in ten read one small object, which one in 100,000 changes."""
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options  # noqa: E402


def main(rng: random.Random, count: int) -> None:
    emit(OPEN, "Rates.open")
    for first in range(0, count, 20):
        emit(OPEN, "Purse.open", first, first + 20)
    for _ in range(count):
        roll, purse, currency = rng.random(), f"p{rng.randrange(count)}", rng.randrange(20)
        if roll < 0.00001:
            emit(LOAD, "Rates.set", currency, rng.randint(50, 200), key="today")
        elif roll < 0.9:
            emit(LOAD, "Purse.deposit", currency, rng.randint(1, 999), key=purse)
        else:
            emit(LOAD, "Purse.add", rng.randint(1, 999), key=purse)
    for number in range(0, count, 100):
        emit(READ_BACK, "Purse.add", 0, key=f"p{number}")


if __name__ == "__main__":
    main(*options(__doc__))

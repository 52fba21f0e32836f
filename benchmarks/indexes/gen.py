#!/usr/bin/env python3
"""A mix in which each request adds one entry, with a rising key, to one of 100,000 groups of an index.

The busiest group gets about 1% of the entries, and so grows into a tree. Every group's latest thousand are read back.
"""
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / 'mixes'))
from traffic import LOAD, READ_BACK, emit, options, zipf  # noqa: E402

GROUPS = 100_000


def main(rng: random.Random, count: int) -> None:
    account = zipf(rng, GROUPS, 0.7)
    for number in range(count):
        emit(LOAD, 'Ledger.post', account(), number)
    for group in range(GROUPS):
        emit(READ_BACK, 'Ledger.latest', group)


if __name__ == '__main__':
    main(*options(__doc__))

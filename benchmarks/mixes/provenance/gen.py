#!/usr/bin/env python3
"""A supply chain: each lot has passed 20 to 50 custodians, and each record names only the one before.

Half of the requests trace a lot back to its origin. Others recall a lot, which marks every record,
audit its emissions, hand it over, or look up who has it. Lots are chosen evenly, so none is hot.

It is hard because a request learns each key from the object before it, and so needs a step on
another worker for every record. Conflicts are rare, but come to light only after many steps.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, OPEN, READ_BACK, emit, options


def main(rng, count):
    lots = max(200, count // 20)
    for lot in range(lots):
        emit(OPEN, "Lot.register", f"lot{lot}", rng.randint(20, 48), rng.getrandbits(48))
    for _ in range(count):
        lot, roll = f"lot{rng.randrange(lots)}", rng.random()
        if roll < 0.50:
            emit(LOAD, "Lot.trace", key=lot)
        elif roll < 0.65:
            emit(LOAD, "Lot.audit", rng.randint(8_000, 30_000), key=lot)
        elif roll < 0.70:
            emit(LOAD, "Lot.recall", rng.random() < 0.3, key=lot)
        elif roll < 0.80:
            emit(LOAD, "Lot.handOver", f"firm{rng.randrange(5_000)}", rng.randint(1, 900), key=lot)
        else:
            emit(LOAD, "Lot.holder", key=lot)
    for lot in range(lots):
        emit(READ_BACK, "Lot.trace", key=f"lot{lot}")


if __name__ == "__main__":
    main(*options(__doc__))

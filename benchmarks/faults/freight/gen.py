#!/usr/bin/env python3
"""Prints requests for the freight yard: hot depots and counters, wide convoys and racing claims."""
import argparse
import itertools
import json
import random

OPEN, LOAD, READ_BACK = range(3)
TRUCKS, DEPOTS, COUNTERS = 5000, 60, 8
serial = itertools.count()


def emit(phase, cls, key, method, *args):
    request = {"phase": phase, "id": f"f{next(serial)}", "class": cls, "method": method, "args": args}
    if key is not None:
        request["key"] = key
    if phase == LOAD:
        request["load"] = True
    print(json.dumps(request))


def load(rng, turn):
    def truck():
        return f"t{rng.randrange(5 if rng.random() < 0.1 else TRUCKS)}"

    depot = f"d{0 if rng.random() < 0.3 else rng.randrange(DEPOTS)}"
    counter = f"c{0 if rng.random() < 0.5 else rng.randrange(COUNTERS)}"
    roll = rng.random()
    if roll < 0.30:
        emit(LOAD, "Depot", depot, "dock", truck(), rng.randint(1, 70))
    elif roll < 0.38:
        emit(LOAD, "Depot", depot, "muster", rng.random() < 0.2)
    elif roll < 0.58:
        emit(LOAD, "Freight", None, "ship", counter, TRUCKS)
    elif roll < 0.62:
        emit(LOAD, "Freight", None, "trace", counter, rng.randrange(6))
    elif roll < 0.70:
        emit(LOAD, "Freight", None, "claim", f"n{turn // 50 + rng.randrange(3)}", truck(), rng.random() < 0.5)
    elif roll < 0.705:
        keys = [f"t{rng.randrange(TRUCKS + 50)}" for _ in range(100)]
        emit(LOAD, "Freight", None, "convoy", keys, depot, rng.random() < 0.2)
    elif roll < 0.90:
        emit(LOAD, "Freight", None, "hand", truck(), truck())
    elif roll < 0.95:
        emit(LOAD, "Depot", depot, "show")
    else:
        emit(LOAD, "Truck", truck(), "show")


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=20000)
    options = parser.parse_args()
    rng = random.Random(options.seed)
    kinds = (("Truck", TRUCKS, "show"), ("Depot", DEPOTS, "show"), ("Counter", COUNTERS, "issued"))
    for cls, count, _ in kinds:
        for i in range(count):
            emit(OPEN, "Freight", None, "open", cls.lower(), f"{cls[0].lower()}{i}")
    for turn in range(options.count):
        load(rng, turn)
    for cls, count, read in kinds:
        for i in range(count):
            emit(READ_BACK, cls, f"{cls[0].lower()}{i}", read)
    for i in range(0, options.count // 10, 7):
        emit(READ_BACK, "Parcel", f"c0-{i}", "show")
        emit(READ_BACK, "Parcel", f"n{i // 5}", "show")


main()

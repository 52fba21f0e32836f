#!/usr/bin/env python3
"""Prints requests for the bazaar: hot objects, waiting frames, aborts and racing creations."""
import argparse
import itertools
import json
import random

OPEN, LOAD, READ_BACK = range(3)
HALLS = 40
serial = itertools.count()


def emit(phase, cls, key, method, *args):
    request = {"phase": phase, "id": f"q{next(serial)}", "class": cls, "method": method, "args": args}
    if key is not None:
        request["key"] = key
    if phase == LOAD:
        request["load"] = True
    print(json.dumps(request))


def load(rng, turn, traders):
    def trader():
        return f"t{rng.randrange(10 if rng.random() < 0.1 else traders)}"

    hall = 0 if rng.random() < 0.3 else rng.randrange(HALLS)
    name = f"n{turn // 40 + rng.randrange(3)}"
    pair = rng.randrange(20)
    roll = rng.random()
    if roll < 0.25:
        emit(LOAD, "Trader", trader(), "pay", trader(), rng.randint(1, 900))
    elif roll < 0.45:
        emit(LOAD, "Lot", f"l{hall}", "bid", trader(), rng.randint(1, 60))
    elif roll < 0.50:
        emit(LOAD, "Lot", f"l{hall}", "sell", trader(), rng.random() < 0.3)
    elif roll < 0.53:
        emit(LOAD, "Lot", f"l{hall}", "provenance", rng.randrange(6))
    elif roll < 0.60:
        emit(LOAD, "Guild", f"g{hall}", "join", trader(), rng.randint(1, 50))
    elif roll < 0.64:
        emit(LOAD, "Guild", f"g{hall}", "dividend", rng.randint(1, 20), rng.random() < 0.5)
    elif roll < 0.66:
        emit(LOAD, "Guild", f"g{hall}", "report")
    elif roll < 0.76:
        emit(LOAD, "Market", None, "claim", name, trader(), rng.randint(1, 1500))
    elif roll < 0.81:
        emit(LOAD, "Market", None, "lookUp", name)
    elif roll < 0.82:
        emit(LOAD, "Deed", name, "annotate", f"é{turn}", rng.choice([1, 10, 100, 5000]))
    elif roll < 0.87:
        emit(LOAD, "Market", None, "treat", trader(), [trader() for _ in range(rng.randint(1, 6))], rng.randint(1, 200))
    elif roll < 0.92:
        emit(LOAD, "Trader", f"t{pair}", "swapDuty", f"t{pair ^ 1}")
    elif roll < 0.923:
        emit(LOAD, "Market", None, "census", 0, 20)
    else:
        emit(LOAD, "Trader", trader(), "view")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100_000, help="requests in the load")
    options = parser.parse_args()
    rng = random.Random(options.seed)
    traders = max(1, options.count // 1000) * 50
    for first in range(0, traders, 50):
        emit(OPEN, "Market", None, "openTraders", first, first + 50, 2000)
    for hall in range(HALLS):
        emit(OPEN, "Market", None, "openHall", hall)
    for turn in range(options.count):
        load(rng, turn, traders)
    for number in range(traders):
        emit(READ_BACK, "Trader", f"t{number}", "view")
    for hall in range(HALLS):
        emit(READ_BACK, "Guild", f"g{hall}", "report")
        emit(READ_BACK, "Lot", f"l{hall}", "provenance", 200)
    for name in range(options.count // 40 + 3):
        emit(READ_BACK, "Market", None, "lookUp", f"n{name}")


if __name__ == "__main__":
    main()

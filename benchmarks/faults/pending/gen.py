#!/usr/bin/env python3
"""Prints holds and payments for `run.py requests timers`."""
import argparse
import json
import random

EVENTS, SECTIONS = 4, 200
PAY_WITHIN_HOLDS = 2_000

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--holds", type=int, default=50_000)
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
random.seed(options.seed)


def line(phase, id, name, *arguments, **more):
    class_name, method = name.split(".")
    print(json.dumps({"phase": phase, "id": id, "class": class_name, "method": method, "args": arguments, **more}))


for event in range(EVENTS):
    line(0, f"event{event}", "Setup.event", f"e{event}", SECTIONS)
    for first in range(0, SECTIONS, 20):
        line(1, f"sections{event}.{first}", "Setup.sections", f"e{event}", first, first + 20)
    line(3, f"left{event}", "Event.seatsLeft", key=f"e{event}")
for hold in range(options.holds):
    line(2, f"r{hold}", "Reservation.reserveFor", f"e{hold % EVENTS}", random.randint(1, 4), f"PT{random.uniform(0.3, 8):.3f}S", load=True)
    line(2, f"pay{hold}", "Reservation.pay", "tok", key=f"r{max(0, hold - random.randrange(PAY_WITHIN_HOLDS))}", load=True)
    line(3, f"view{hold}", "CardOrder.view", key=f"r{hold}")

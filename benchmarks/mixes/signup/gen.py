#!/usr/bin/env python3
"""A chat service on its first day: handles, teams and rooms are created by whoever asks first.

A newcomer gets the handle that they want, or else the first free one of eight with a number after it.
They join the team of their mail domain, and found it if there is none. About eight people want each
handle, and twenty each room, at nearly the same time. A tenth of invitations turn out to be invalid.

It is hard because requests conflict over objects that do not exist yet. Each loser of a race goes on
to race for the next key, and a winner that aborts at its last step hands its keys to someone else.
The contested keys change all the time, so nothing can be learnt about them from earlier requests.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from traffic import LOAD, READ_BACK, emit, options


def main(rng, count):
    def current(number, requests_each, at_once):
        """One of the few names that are in demand around this request."""
        return number // requests_each + rng.randrange(at_once)

    for number in range(count):
        handle, roll = f"user{current(number, 16, 20)}x", rng.random()
        if roll < 0.50:
            invitation = rng.randrange(10 ** 6) * 97 + (rng.random() < 0.1)
            emit(LOAD, "Member.signUp", handle, f"firm{current(number, 100, 5)}.example", invitation)
        elif roll < 0.85:
            emit(LOAD, "Room.join", f"room{current(number, 60, 10)}", handle)
        else:
            emit(LOAD, "Member.isFree", handle)
    for name in range(count // 16 + 20):
        emit(READ_BACK, "Member.view", key=f"user{name}x")
    for team in range(count // 100 + 5):
        emit(READ_BACK, "Team.view", key=f"firm{team}.example")
    for room in range(count // 60 + 10):
        emit(READ_BACK, "Room.members", key=f"room{room}")


if __name__ == "__main__":
    main(*options(__doc__))

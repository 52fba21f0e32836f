#!/usr/bin/env python3
"""The on-sale for long runs: another event becomes the hot one after every million requests.

Kestrel's own search for free seats grows with each sale of an event, and after some millions it is all that a run measures.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from onsale.gen import main  # noqa: E402
from traffic import options  # noqa: E402

rng, count = options(__doc__)
main(rng, count, hot_every=1_000_000)

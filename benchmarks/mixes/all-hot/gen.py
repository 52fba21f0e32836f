#!/usr/bin/env python3
"""Four-seat checkouts, all for one event: the control for `unguessable`."""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from onsale.gen import main  # noqa: E402
from traffic import options  # noqa: E402

rng, count = options(__doc__)
main(rng, count, mixed=False, hot_share=1)

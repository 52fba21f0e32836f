#!/usr/bin/env python3
"""Four-seat checkouts, and for each of them five reads of the seats left at the hot event."""
import pathlib
import runpy

onsale = runpy.run_path(pathlib.Path(__file__).parent.parent / "onsale" / "gen.py")
onsale["main"](mixed=False, reads=5)

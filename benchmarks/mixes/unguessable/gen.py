#!/usr/bin/env python3
"""The same as `all-hot`, but `edit.txt` names each section by a hash of its number.

It is hard because only the event knows its next section, and all its buyers need that one at once.
"""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from onsale.gen import main  # noqa: E402
from traffic import options  # noqa: E402

rng, count = options(__doc__)
main(rng, count, mixed=False, hot_share=1, section_name=lambda number: f"{number * 0x9E3779B1 % 2**32:x}s")

"""Searches the files of nodes. Baton compresses with Zstandard, so this needs the system's libzstd."""
import ctypes
import re
from contextlib import suppress
from pathlib import Path
from typing import Iterator

FRAME_START = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
FRAME_BYTES = 4 << 20


def layers(data: bytes, depth: int = 2) -> Iterator[bytes]:
    """The bytes, and the contents of each frame in them."""
    yield data
    if not depth or not FRAME_START.search(data):
        return
    zstd, room = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(4 * FRAME_BYTES)
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
    for start in FRAME_START.finditer(data):
        frame = data[start.start():start.start() + FRAME_BYTES]
        packed = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
        if packed > 0 and (size := zstd.ZSTD_decompress(room, ctypes.c_size_t(len(room)), frame, ctypes.c_size_t(packed))) > 0:
            yield from layers(ctypes.string_at(room, size), depth - 1)


def stored(folder: Path, pattern: str) -> set[str]:
    """The matches in the logs and stores under that folder."""
    found: set[str] = set()
    for file in [*folder.rglob("*.log"), *folder.rglob("*.entries")]:
        with suppress(FileNotFoundError):  # A running node deletes files.
            found.update(match.decode() for layer in layers(file.read_bytes()) for match in re.findall(pattern.encode(), layer))
    return found

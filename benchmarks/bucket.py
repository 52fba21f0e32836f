#!/usr/bin/env python3
"""Times a backup to a bucket, how far `--follow` lags under load, and a restore, whose state it checks.

The keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Give it an unused prefix.
"""
import argparse
import json
import random
import subprocess
import tempfile
import threading
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any, Iterable

BATON = str(Path(__file__).resolve().parent.parent / "bin" / "baton")
PAGES_IN_A_MEGABYTE = 100
SOURCE = """
public class Page extends baton.Entity {
  private final long[] noise = new long[1250];
  Page(String key) { super(key); }
  @baton.Workflow public static long write(String key, long seed) {
    return baton.Entity.find(Page.class, key).orElseGet(() -> new Page(key)).fill(seed);
  }
  long fill(long seed) {
    for (int i = 0; i < noise.length; i++) noise[i] = seed = seed * 6364136223846793005L + 1442695040888963407L;
    return digest();
  }
  @baton.Workflow public long digest() { return java.util.Arrays.hashCode(noise); }
}
"""


class Pages:
    """A client that remembers what each page of 10 KB must hold."""

    def __init__(self, port: int) -> None:
        self.url = f"http://127.0.0.1:{port}/v1/batch"
        self.digests: dict[int, int] = {}

    def send(self, calls: list[dict[str, Any]]) -> list[dict[str, Any]]:
        body = json.dumps([{"id": str(uuid.uuid4()), "class": "Page", **call} for call in calls]).encode()
        for _ in range(600):
            try:
                replies: list[dict[str, Any]] = json.load(urllib.request.urlopen(self.url, body))
                if all(reply["status"] != "retry" for reply in replies):
                    return replies
            except OSError:
                pass
            time.sleep(0.2)
        raise SystemExit("The cluster does not answer.")

    def write(self, keys: list[int]) -> int:
        """Returns the last position."""
        replies = self.send([{"method": "write", "args": [str(key), random.getrandbits(50)]} for key in keys])
        self.digests.update((key, reply["result"]) for key, reply in zip(keys, replies))
        return max(int(reply["position"]) for reply in replies)

    def count_wrong(self, keys: list[int]) -> int:
        replies = self.send([{"key": str(key), "method": "digest", "args": []} for key in keys])
        return sum(reply.get("result") != self.digests[key] for key, reply in zip(keys, replies))


def seconds_of(*arguments: str) -> float:
    start = time.monotonic()
    subprocess.run([BATON, *arguments], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start


def lags_of_follower(backup: list[str], pages: Pages, seconds: int) -> list[float]:
    """Rewrites up to 5 MB a second, and then kills the follower. Returns how long each reply took to reach the backup."""
    held: list[tuple[float, int]] = []
    acknowledged: list[tuple[float, int]] = []

    def note(lines: Iterable[str]) -> None:
        for line in lines:
            held.append((time.monotonic(), int(line)))

    follower = subprocess.Popen([BATON, *backup, "--follow"], stdout=subprocess.PIPE, text=True)

    def wait_for(position: int) -> None:
        while not held or held[-1][1] < position:
            if follower.poll() is not None:
                raise SystemExit("The follower has ended.")
            time.sleep(0.1)

    try:
        threading.Thread(target=note, args=[follower.stdout], daemon=True).start()
        wait_for(0)
        start = time.monotonic()
        while time.monotonic() < start + seconds:
            position = pages.write(random.sample(range(len(pages.digests)), 50))
            acknowledged.append((time.monotonic(), position))
            time.sleep(max(0, start + len(acknowledged) / 10 - time.monotonic()))
        wait_for(acknowledged[-1][1])
    finally:
        follower.kill()
        follower.wait()
    print(f"rewritten: {len(acknowledged) / 2 / seconds:.1f} MB a second")
    return sorted(next(at for at, last in held if last >= position) - since for since, position in acknowledged)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("place", help="s3://BUCKET/PREFIX")
    parser.add_argument("--s3-endpoint", required=True)
    parser.add_argument("--megabytes", type=int, default=50)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--port", type=int, default=21000)
    parser.add_argument("--set", default="keepFeedSeconds=0", help="a setting of the workers, such as minBytesBetweenBases=1000000")
    flags = parser.parse_args()
    pages = Pages(flags.port)
    megabytes = [list(range(i * PAGES_IN_A_MEGABYTE, (i + 1) * PAGES_IN_A_MEGABYTE)) for i in range(flags.megabytes)]
    with tempfile.TemporaryDirectory() as folder:
        source = Path(folder, "Page.java")
        source.write_text(SOURCE)

        def up(site: str, *more: str) -> float:
            return seconds_of("cluster", "up", str(source), "--dir", f"{folder}/{site}", "--port", str(flags.port), *more)

        def log_of(site: str) -> list[str]:
            nodes = json.loads(Path(folder, site, "cluster.json").read_text())["nodes"]
            addresses = ",".join(node["address"] for node in nodes if node["name"].startswith("log"))
            return ["--log", addresses, "--s3-endpoint", flags.s3_endpoint]

        workers = ["--workers", "2", "--worker-memory", "1500"]
        try:
            up("first", *workers, "--", "--set", flags.set)
            for keys in megabytes:
                pages.write(keys)
            backup = ["backup", "-o", flags.place, *log_of("first")]
            print(f"first backup: {seconds_of(*backup):.1f} s, and with nothing new: {seconds_of(*backup):.1f} s")
            lags = lags_of_follower(backup, pages, flags.seconds)
            print(f"lag: median {lags[len(lags) // 2]:.1f} s, worst {lags[-1]:.1f} s")
        finally:
            seconds_of("cluster", "down", "--dir", f"{folder}/first")
        try:
            up("second", *workers, "--log-only")
            print(f"restore: {seconds_of('restore', flags.place, *log_of('second')):.1f} s")
            print(f"start of the workers: {up('second', *workers):.1f} s")
            wrong = sum(map(pages.count_wrong, megabytes))
        finally:
            seconds_of("cluster", "down", "--dir", f"{folder}/second")
    print(f"wrong pages: {wrong} of {len(pages.digests)}")
    raise SystemExit(wrong > 0)


if __name__ == "__main__":
    main()

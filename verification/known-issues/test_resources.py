"""Processes with little memory or few files, and the samples of a rehearsal."""
import http.client
import json
import os
import resource
import shutil
import socket
import struct
import subprocess
import time
from collections import deque
from contextlib import closing

from harness.cluster import sized_like_cluster_up
from harness.host import BATON, HOME
from marks import known_issue, not_in_ci, promise
from rig import COUNTER, Site, app, background, connect, settings, wait, write

PAPERS = """
  static class Register extends Entity { long characters; Register(String key) { super(key); } }
  @Workflow public static void handIn(String office, String paper) {
    if (!paper.startsWith("%PAPER")) throw new IllegalArgumentException("not a paper");
    Entity.find(Register.class, office).orElseGet(() -> new Register(office)).characters += paper.length();
  }"""
NEEDS_REHEARSAL = "a rehearsal needs a quiet machine"


def rehearse(sample, *flags):
    """Returns a worker that was given that sample, once it is warm or has ended."""
    file = write(os.path.abspath("samples.jsonl"), json.dumps({"class": "Shop", "method": "handIn"} | sample) + "\n")
    site = Site(app(PAPERS), "--rehearse", file, *flags, workers=1)
    worker, = site.workers
    worker.java_options = [*sized_like_cluster_up(1, 3072).worker_options, "-XX:+PerfDisableSharedMem"]
    site.up().call("Shop/handIn", "north", "%PAPER")
    assert wait(lambda: not worker.is_alive() or "warm: rehearsed" in worker.since_start()), worker.last_words()
    return site, worker


@known_issue("large-sample")
@not_in_ci(NEEDS_REHEARSAL)
def test_a_large_sample_does_not_end_an_idle_worker(control):
    _, worker = rehearse({"args": ["north", "%PAPER 5 €" + "x" * (200 if control else 950_000)]})
    assert worker.is_alive() or "OutOfMemory" in worker.since_start(), worker.last_words()
    promise(worker.is_alive(), worker.last_words())


@known_issue("useless-samples")
@not_in_ci(NEEDS_REHEARSAL)
def test_a_worker_says_that_it_cannot_use_its_samples(control):
    site, worker = rehearse({"args" if control else "arguments": ["north", "%PAPER"]}, *settings(rehearsalSeconds=3))
    assert worker.is_alive(), worker.last_words()
    promise(control or site.lines("(?i)sample|--rehearse"), f"it says nothing of the samples: {site.lines('warm')}")


@known_issue("idle-connections")
@not_in_ci("it is a race")
def test_a_rush_of_idle_connections_does_not_end_a_worker(control):
    site = Site(app(COUNTER), workers=1)
    worker, = site.workers
    worker.baton = write(os.path.abspath("limited"), f'#!/bin/sh\nexec prlimit --nofile=1024:1024 "{BATON}" "$@"\n')
    os.chmod(worker.baton, 0o755)
    site.up().call("Shop/next")
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))

    def call():
        with closing(connect(site.url)) as connection:
            while True:
                try:
                    connection.request("POST", "/v1/call/Shop/next", "[]")
                    connection.getresponse().read()
                except (OSError, http.client.HTTPException):
                    connection.close()
                time.sleep(0.05)

    background(call)
    held, deadline = deque(), time.monotonic() + 60
    while worker.is_alive() and time.monotonic() < deadline:
        for _ in range(20 if control else 2000):
            held.append(connection := socket.socket())
            connection.setblocking(False)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Frees its port at once.
            connection.connect_ex(("127.0.0.1", site.port))
            if len(held) > 2048:
                held.popleft().close()
        time.sleep(0.5)
    assert worker.is_alive() or "Too many open files" in worker.since_start(), worker.last_words()
    promise(worker.is_alive(), worker.last_words())


@known_issue("small-sync")
@not_in_ci("`baton aot` takes long")
def test_a_sync_starts_with_an_aot_cache_in_2_gb(control):
    for part in "bin", "target/lib":
        shutil.copytree(HOME / part, f"image/{part}", ignore=shutil.ignore_patterns("*.aot"))
    write("image/pom.xml", "")

    def run(gigabytes, *words):
        return subprocess.run(["image/bin/baton", *words], env=os.environ | {"BATON_JAVA_OPTS": f"-XX:MaxRAM={gigabytes}g"},
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    assert run(4, "aot").returncode == 0
    assert run(2, "export", "--help").returncode == 0
    sync = run(4 if control else 2, "sync", "--help")
    assert sync.returncode == 0 or "initialization of VM" in sync.stdout, sync.stdout
    promise(sync.returncode == 0, sync.stdout)

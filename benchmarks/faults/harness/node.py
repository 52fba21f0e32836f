"""One node, and what can be done to its process and its files."""
import os
import random
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .host import BATON, allows, run


class Node:
    """Its data is under `disk`, and its pid, output and clock under `home`. With a `kit` it uses TLS and tokens."""

    def __init__(self, name, address, logs, home, disk, app=None, kit=None, flags=(), java_options=(), http_port=None):
        self.name, self.address, self.logs, self.app, self.kit = name, address, logs, app, kit
        self.flags, self.java_options = [*flags, *(["--port", http_port] if http_port else [])], java_options
        self.url = http_port and f"{'https' if kit else 'http'}://127.0.0.1:{http_port}"
        self.home, self.disk, self.data = home, disk, disk / "data"
        self.output, self.is_log = home / "output.txt", name.startswith("log")
        self.process, self.was_damaged = None, False
        self.baton = BATON  # The release from which it starts next.
        # The firewall knows a node's packets by its group.
        self.group = (54_400 if self.is_log else 54_300) + int(name.split("-")[1]) if allows("firewall") else None
        disk.mkdir(parents=True, exist_ok=True)
        home.mkdir(parents=True, exist_ok=True)
        if not (home / "clock").exists():
            (home / "clock").write_bytes(bytes(8))

    def ports(self):
        """Those on which other nodes reach it."""
        first = int(self.address.split(":")[1])
        return range(first, first + (3 if self.is_log else 2))

    def secrets(self, **files: str) -> list[str]:
        return [f"--{flag.replace('_', '-')}={self.kit}/secrets/{file}" for flag, file in files.items() if self.kit]

    def peer_secrets(self, properties: str = "worker.properties") -> list[str]:
        return self.secrets(peer_cert="peer.pem", peer_key="peer.key", peer_ca="peer-ca.pem", kafka_config=properties)

    def found_cluster(self) -> None:
        subprocess.run([self.baton, "init", self.app, "--log", self.logs, *self.peer_secrets()], check=True, stdout=subprocess.DEVNULL)

    def command(self):
        common = ["--dir", self.data, *self.flags]
        member = ["--address", self.address, "--log", self.logs]
        front = self.secrets(call_token_file="call.tokens", admin_token_file="admin.tokens", tls_cert="api.pem",
                             tls_key="api.key")
        if self.is_log:
            return ["log", *common, *member, *self.peer_secrets("log.properties")]
        if not self.logs:
            return ["dev", self.app, *common, *front]
        return ["worker", "--name", self.name, *common, *member, *front, *self.peer_secrets()]

    def start(self):
        if self.is_alive():
            return
        environment = {"BATON_JAVA_OPTS": " ".join(self.java_options), "MALLOC_ARENA_MAX": "4"}
        if self.kit and (self.kit / "clock.so").exists():
            environment |= {"LD_PRELOAD": f"{self.kit}/clock.so", "CLOCK_FILE": f"{self.home}/clock"}
        with self.output.open("a") as output:
            print(time.strftime("==== started at %T"), file=output, flush=True)
            self.process = subprocess.Popen([self.baton, *map(str, self.command())], env=os.environ | environment,
                                            group=self.group, start_new_session=True,
                                            stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        (self.home / "pid").write_text(str(self.process.pid))

    def since_start(self):
        return self.output.read_text(errors="replace").rpartition("==== started")[2]

    def last_words(self):
        return [line for line in self.since_start().splitlines() if line[:1].strip()][-1][:300]

    def found_damage(self):
        """This may be long after the fault."""
        return self.was_damaged and "is damaged" in self.since_start()

    def has_stopped_by_itself(self):
        return not self.is_alive() and (self.home / "pid").exists()

    def pid(self):
        return int((self.home / "pid").read_text())

    def is_alive(self):
        with suppress(OSError):
            state, threads = Path(f"/proc/{self.pid()}/stat").read_text().rpartition(")")[2].split()[0:18:17]
            return state != "Z" or threads != "1"
        return False

    def send(self, number):
        if self.is_alive():
            os.kill(self.pid(), number)

    def pause(self):
        self.send(signal.SIGSTOP)

    def resume(self):
        self.send(signal.SIGCONT)

    def kill(self, how=signal.SIGKILL):
        self.send(how)
        while self.is_alive():
            time.sleep(0.02)
        if self.process:
            self.process.wait()
        (self.home / "pid").unlink(missing_ok=True)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)

    def save(self, quiet_seconds=0.1):
        self.pause()
        time.sleep(quiet_seconds)
        run("cp", "-a", "--sparse=always", self.data, self.home / "earlier")
        self.resume()

    def restore(self):
        self.wipe()
        run("cp", "-a", "--sparse=always", self.home / "earlier", self.data)
        run("sync", "--file-system", self.data)  # Or the next loss of power would empty the copies.
        shutil.rmtree(self.home / "earlier")

    def fill(self):
        """Space that the node frees meanwhile is its own, so call this again and again."""
        subprocess.run(f"fallocate -l {max(1, shutil.disk_usage(self.disk).free - 2**20)} $(mktemp filler.XXXXXX);"
                       "cat /dev/zero >> filler", shell=True, cwd=self.disk, stderr=subprocess.DEVNULL)

    def unfill(self):
        for filler in self.disk.glob("filler*"):
            filler.unlink()

    def set_clock(self, offset_seconds):
        with open(self.home / "clock", "r+b") as clock:
            clock.write(offset_seconds.to_bytes(8, "little", signed=True))

    def files(self):
        """All but the two files of a log node whose damage the guarantees exclude."""
        found = []
        for file in sorted(self.data.rglob("*")):
            with suppress(OSError):
                if file.is_file() and file.stat().st_size and "damaged-" not in str(file):
                    found.append(file)
        return [file for file in found if file.name not in ("quorum-state", "meta.properties")]

    def nameless_files(self):
        """Those that the process has mapped and then deleted. They are still on its disk."""
        maps = [line.split() for line in Path(f"/proc/{self.pid()}/maps").open() if line.endswith("(deleted)\n")]
        return [Path(f"/proc/{self.pid()}/map_files/{each[0]}") for each in maps if each[5].startswith(str(self.data))]

    def damage(self, rng=random, how="flip", nameless=False):
        """Strikes about half of the files, in the part that has been written."""
        self.was_damaged = True
        files = self.nameless_files() if nameless else self.files()
        for file in rng.sample(files, (len(files) + 1) // 2):
            with suppress(OSError, ValueError), open(file, "r+b", buffering=0) as content:
                length = len(content.read().rstrip(b"\0"))
                if how == "delete":
                    file.unlink()
                elif how == "truncate":
                    content.truncate(rng.randrange(length))
                for _ in range({"flip": min(200, 1 + length // 100_000), "zero": 1}.get(how, 0)):
                    at = rng.randrange(length)
                    old = os.pread(content.fileno(), 1 if how == "flip" else 4096, at)
                    new = bytes([old[0] ^ 1 << rng.randrange(8)]) if how == "flip" else bytes(len(old))
                    os.pwrite(content.fileno(), new, at)
                os.fsync(content.fileno())
        return len(files)

    def damage_keys(self, rng):
        """A store that compares keys before it checks them would take these entries for missing."""
        self.was_damaged = True
        for file in self.files():
            with suppress(OSError, ValueError), open(file, "r+b", buffering=0) as content:
                for at in rng.sample([key.start() for key in re.finditer(rb"p\d+\.0", content.read())], 200):
                    os.pwrite(content.fileno(), b"P", at)

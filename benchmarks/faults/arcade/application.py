"""The arcade and the ferry, with a client of their own and a judge that shares no code with Baton."""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import kit as kits
from harness.host import BATON, HOME, run
from harness.trial import Application

HERE = Path(__file__).resolve().parent
JDK = Path(subprocess.check_output(["bash", "-c", f"source {HOME}/bin/jdk.sh; echo $JAVA_HOME"], text=True).strip())
JAVA = [JDK / "bin/java", "-Xmx12g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=4"]


def jackson():
    """Only a build makes these jars, and that may come after this module is loaded."""
    return ":".join(map(str, HOME.glob("target/lib/jackson-[acd]*.jar")))


def prepare(kit, hosts=()):
    kits.prepare(kit, hosts)
    run(BATON, "compile", HERE / "app", "-o", kit / "edition-0.jar")
    machine = shutil.copytree(HERE / "app", kit / "other") / "arcade/Machine.java"
    machine.write_text(machine.read_text().replace("// The other edition has a field here.", "private long extra = 7;"))
    run(BATON, "compile", kit / "other", "-o", kit / "edition-1.jar")
    javac = JDK / "bin/javac"
    run(javac, "-cp", f"{HOME}/target/lib/*", "-proc:none", "-d", kit / "client", *HERE.glob("client/*.java"),
        *HERE.glob("app/*/*.java"))
    run(javac, "-cp", jackson(), "-d", kit / "judge", *HERE.glob("judge/**/*.java"))
    run(javac, "-cp", kit / "judge", "-d", kit / "plain", *HERE.glob("app/*/*.java"))


def drive_command(kit, folder, urls, seed, rate):
    return [*JAVA, "-cp", f"{kit}/client:{HOME}/target/lib/*", "Drive", folder, kit / "secrets", urls, str(seed),
            str(rate)]


def judge(kit, history, is_dev=False, **options):
    with open(history) as record:
        return subprocess.run([*JAVA, f"-Ddev={is_dev}", "-cp", f"{kit}/judge:{jackson()}", "Judge", kit / "plain"],
                              stdin=record, text=True, **options)


class Arcade(Application):
    def __init__(self, flags):
        self.flags, self.kit = flags, flags.dir / "kit"

    def prepare(self):
        prepare(self.kit)
        return {"app": self.kit / "edition-0.jar", "kit": self.kit}

    def begin(self, cluster, cleanup):
        flags, self.is_dev = self.flags, not cluster.logs
        self.client = subprocess.Popen(drive_command(self.kit, flags.dir, ",".join(cluster.urls), flags.seed, flags.rate))
        cleanup.callback(self.client.kill)
        while not (flags.dir / "loaded").exists() and self.client.poll() is None:
            time.sleep(0.5)

    def answers_within(self, seconds):
        """Whether a batch that is sent from now on is answered in that time. The record's times are of the same steady clock."""
        since, deadline, rest = time.monotonic_ns(), time.monotonic() + seconds, b""
        with open(self.flags.dir / "history.tsv", "rb") as record:
            record.seek(0, os.SEEK_END)
            while time.monotonic() < deadline:
                *lines, rest = (rest + record.read()).split(b"\n")
                for fields in (line.split(b"\t") for line in lines):
                    if fields[0] == b"reply" and fields[4] == b"batch" and int(fields[2]) > since and b'"position"' in fields[6]:
                        return True
                time.sleep(0.1)
        return False

    def end(self):
        (self.flags.dir / "stop").touch()
        self.client.wait()

    def passes(self):
        return judge(self.kit, self.flags.dir / "history.tsv", self.is_dev).returncode == 0

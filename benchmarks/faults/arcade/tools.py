#!/usr/bin/env python3
"""Prepares the kit that nodes, client and judge share, and runs the client and the judge."""
import argparse
import os
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
HOME = Path(os.environ.get("BATON_HOME") or HERE.parents[2])
BATON = HOME / "bin/baton"
JDK = Path(subprocess.check_output(["bash", "-c", f"source {HOME}/bin/jdk.sh; echo $JAVA_HOME"], text=True).strip())
JAVA = [JDK / "bin/java", "-Xmx12g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=4"]
JACKSON = ":".join(map(str, HOME.glob("target/lib/jackson-[acd]*.jar")))


def run(*command, **options):
    return subprocess.run([str(word) for word in command], check=True, **options)


def certify(folder, authority, name, hosts):
    def openssl(subject, *more):
        run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 400,
            "-subj", f"/CN={subject}", "-keyout", f"{subject}.key", "-out", f"{subject}.pem", *more, cwd=folder,
            stderr=subprocess.DEVNULL, env=os.environ | {"LD_PRELOAD": "../clock.so", "CLOCK_FILE": "../last-month"})
    names = ",".join(["IP:127.0.0.1"] + [f"DNS:{host}" for host in hosts])
    openssl(authority)
    openssl(name, "-CA", f"{authority}.pem", "-CAkey", f"{authority}.key", "-addext", f"subjectAltName={names}",
            "-addext", "basicConstraints=CA:FALSE")


def configure_kafka(folder):
    """The paths are absolute, so the kit must have the same place on every host."""
    (folder / "kafka-both.pem").write_text((folder / "kafka.key").read_text() + (folder / "kafka.pem").read_text())
    stores = (f"ssl.keystore.type=PEM\nssl.keystore.location={folder}/kafka-both.pem\n"
              f"ssl.truststore.type=PEM\nssl.truststore.location={folder}/kafka-ca.pem\n")
    (folder / "worker.properties").write_text(stores + "security.protocol=SSL\n")
    (folder / "log.properties").write_text(
        stores + "listener.security.protocol.map=BROKER:SSL,CONTROLLER:SSL\nssl.client.auth=required\n")


def prepare(kit, hosts=()):
    """The certificates begin last month, so that they are still good on a clock that has jumped back."""
    (kit / "secrets").mkdir(parents=True)
    run("gcc", "-shared", "-fPIC", "-O2", "-o", kit / "clock.so", HERE / "clock.c")
    (kit / "last-month").write_bytes((-30 * 86400).to_bytes(8, sys.byteorder, signed=True))
    for authority, name in ("ca", "api"), ("peer-ca", "peer"), ("kafka-ca", "kafka"):
        certify(kit / "secrets", authority, name, hosts)
    configure_kafka(kit / "secrets")
    for name, count in ("call", 2), ("admin", 1):
        (kit / f"secrets/{name}.tokens").write_text("".join(secrets.token_hex(32) + "\n" for _ in range(count)))
    run(BATON, "compile", HERE / "app", "-o", kit / "edition-0.jar")
    machine = shutil.copytree(HERE / "app", kit / "other") / "arcade/Machine.java"
    machine.write_text(machine.read_text().replace("// The other edition has a field here.", "private long extra = 7;"))
    run(BATON, "compile", kit / "other", "-o", kit / "edition-1.jar")
    javac = JDK / "bin/javac"
    run(javac, "-cp", f"{HOME}/target/lib/*", "-proc:none", "-d", kit / "client", *HERE.glob("client/*.java"),
        *HERE.glob("app/*/*.java"))
    run(javac, "-cp", JACKSON, "-d", kit / "judge", *HERE.glob("judge/**/*.java"))
    run(javac, "-cp", kit / "judge", "-d", kit / "plain", *HERE.glob("app/*/*.java"))


def drive_command(kit, folder, urls, seed, rate):
    return [*JAVA, "-cp", f"{kit}/client:{HOME}/target/lib/*", "Drive", folder, kit / "secrets", urls, str(seed),
            str(rate)]


def judge(kit, history, is_dev=False, **options):
    with open(history) as record:
        return subprocess.run([*JAVA, f"-Ddev={is_dev}", "-cp", f"{kit}/judge:{JACKSON}", "Judge", kit / "plain"],
                              stdin=record, text=True, **options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["prepare", "drive", "judge"])
    parser.add_argument("kit", type=Path)
    parser.add_argument("rest", nargs="*", help="prepare: the nodes' hosts; drive: DIR URLS SEED RATE; judge: HISTORY")
    flags = parser.parse_args()
    if flags.command == "prepare":
        prepare(flags.kit.resolve(), flags.rest)
    elif flags.command == "drive":
        run(*drive_command(flags.kit, *flags.rest))
    else:
        sys.exit(judge(flags.kit, *flags.rest).returncode)

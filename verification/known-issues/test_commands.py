"""The operator's commands, and the files that they read."""
import json
import os
import re
import secrets
import shutil
import socket
import subprocess
from pathlib import Path

from bucket import Bucket
from harness.host import HOME
from marks import NEEDS_KAFKA, downloads, known_issue, not_in_ci, promise
from rig import PATIENCE_SECONDS, Client, Site, app, attempt, baton, begin, entry, jar, receiver, response, send, wait, write
from toolchains import java_home, jdk, maven

MEMBERS = """public static class Member extends Entity {
    Member(String key) { super(key); }
    @Workflow public static void join(String key, int age) { new Member(key); }
    @Workflow public void touch() {}
  }"""
CLUSTER_URL = "http://127.0.0.1:8080"


def each(site, workflow, name, text, *flags):
    return attempt("each", workflow, "--job", name, "--from", write(name, text), "--url", site.url, *flags)


def test_each_runs_with_a_token_for_its_workflow_or_says_that_it_needs_another(control):
    token = secrets.token_hex(16)
    site = Site(app(MEMBERS), "--call-token-file", write("tokens", ("" if control else "[Member.join] ") + token)).up()
    succeeded, output = each(site, "Member.join", "members.jsonl", '["ann", 1]\n["bo", 2]\n', "--token-file", write("mine", token))
    assert '"committed":2' in output if succeeded else "token" in output, output
    promise(succeeded or re.search(r"\b(each|job)\b", output), output)


def test_each_reads_a_spreadsheets_file_or_names_the_cause(control):
    site = Site(app(MEMBERS)).up()
    for key in "ada", "bob", "two\nlines":
        site.call("Member/join", key, 1)
    cases = [("Member.touch", "wide.csv", "ada;1\r\nbob;2\r\n", "column")] if control else [
        ("Member.touch", "hint.csv", "sep=;\r\nada\r\nbob\r\n", "sep="),
        ("Member.touch", "break.csv", 'ada\r\n"two\nlines"\r\n', "line break|newline|lines|next line|(not|never) end|clos(e|ing)"),
        ("Member.join", "padded.jsonl", '["cy", 007]\n', "zero|007")]
    vague = []
    for workflow, name, text, cause in cases:
        succeeded, output = each(site, workflow, name, text)
        assert succeeded or name in output or "line " in output, output
        if not succeeded and not re.search(cause, output, re.IGNORECASE):
            vague.append(output)
    promise(not vague, f"{len(vague)} refusals miss their cause: {vague}")


def test_call_keeps_the_sign_of_zero(control):
    number = "-0.5" if control else "-0.0"
    site = Site(app('@Workflow public static String show(double x) { return "" + x; }')).up()
    assert site.call("Shop/show", float(number)) == number
    output = baton("call", "Shop.show", number, "--url", site.url)
    promise(f'"{number}"' in output, f"{number} arrived as {output}")


def test_faults_run_sends_both_requests_of_a_line_or_refuses_the_file(control):
    sources = app("@Workflow public static void ping() {}")
    site = Site(sources).up()
    requests = write("requests.ndjson", ("\n" if control else "").join(json.dumps(entry("ping", id=id)) for id in "ab") + "\n")
    succeeded, output = attempt("faults", "run", sources, "--requests", requests, "--urls", site.url, "--record-only")
    assert succeeded or requests in output or "line 1" in output, output
    sent = [id for id in "ab" if site.exchange("/v1/requests/" + id)[0] == 200]
    promise(sent == (["a", "b"] if succeeded else []), f"of the requests a and b, it sent {sent}")


def cluster_up_with_effects(names, *flags):
    """Starts one worker in the folder `cluster`. `Shop.order` sends an effect of each name."""
    records = "".join(f"public record {name}(String order) implements Effect<Void> {{}}" for name in names)
    application = jar(records + """
      @Workflow public static void order(String key) { new Order(key).tell(); }
      public static class Order extends Entity implements Sender { Order(String key) { super(key); } void tell() { %s } }
    """ % "".join(f"send(new {name}(key()));" for name in names))
    baton("cluster", "up", application, "--dir", "cluster", "--port", 8080, "--workers", 1, "--worker-memory", 700,
          "--timeout", PATIENCE_SECONDS, "--", *flags)


@not_in_ci(NEEDS_KAFKA)
def test_a_cluster_up_that_is_refused_stops_no_worker(control: bool) -> None:
    up = ["cluster", "up", jar(MEMBERS), "--dir", "cluster", "--port", 8080, "--worker-memory", 700]
    baton(*up, "--workers", 1)
    mistakes = [["--workers=2"], ["--", "--set=silenceMillis=5s"], ["--", "--drain-seconds=5s"], ["--", "--effect-timeout=0"],
                ["--", "--otlp-url=localhost:4318"], ["--", f"--set=cacheBytes={415 << 20}"],  # Just under its -Xmx.
                ["--", "--call-token-file", write("tokens", "short")]]
    with socket.create_server(("127.0.0.1", 8081)):
        for mistake in [] if control else mistakes:
            succeeded, output = attempt(*up, *mistake)
            assert not succeeded, output
            promise(attempt("status", "--url", CLUSTER_URL)[0], f"no worker serves after {mistake}: {output}")
    baton(*up)  # No mistake was kept.


@not_in_ci("`cluster start` has deadlines")
def test_a_copy_of_a_clusters_folder_sends_no_effects(control):
    orders = []
    cluster_up_with_effects(["Charge"], "--effect", "Charge=" + receiver(lambda event: orders.append(event["data"]) or response(200)))
    Client(CLUSTER_URL).call("Shop/order", "real")
    assert wait(lambda: orders)
    baton("cluster", "down", "--dir", "cluster")
    subprocess.run(["cp", "-a", "cluster", "copy"], check=True)
    commands = [["up", *Path().glob("*.jar")]] if control else [["start", name] for name in ("log-0", "log-1", "log-2", "worker-0")]
    if [attempt("cluster", *words, "--dir", "copy")[0] for words in commands][-1]:
        Client(CLUSTER_URL).call("Shop/order", "test")
    promise(not wait(lambda: {"order": "test"} in orders, 15), "the copy sent a test order's charge to the real provider")


@not_in_ci("`cluster up` and `cluster down` have deadlines")
def test_cluster_down_stops_a_worker_with_a_long_command_line(control):
    names, url = [f"NotifyPartnerOfOrder{i}" for i in range(4 if control else 30)], receiver(lambda _: response(200))
    cluster_up_with_effects(names, *(flag for name in names for flag in (
        f"--effect={name}={url}integrations/v1/{name}", f"--effect-rate={name}=100", f"--effect-body={name}=json")))
    output = attempt("cluster", "down", "--dir", "cluster")[1]
    promise(wait(lambda: "ConnectionRefused" in send(CLUSTER_URL, "/readyz")[1], 10), f"the worker still answers after: {output}")


@not_in_ci("it needs qemu-user, and a processor with AVX")
def test_a_worker_starts_with_an_aot_cache_from_a_newer_processor(control):
    assert shutil.which("qemu-x86_64") and " avx " in Path("/proc/cpuinfo").read_text()
    for part in "bin", "target/lib":
        shutil.copytree(HOME / part, f"image/{part}", ignore=shutil.ignore_patterns("*.aot"))
    write("image/pom.xml", "")
    os.environ["BATON_JAVA_OPTS"] = "-Xmx512m"  # With a default heap of over 32 GB, the JVM would not use the cache.
    if not control:
        subprocess.run(["image/bin/baton", "aot"], check=True)
    os.chmod(write("jdk/bin/java", f'#!/bin/sh\nexec qemu-x86_64 -cpu Westmere "{java_home()}/bin/java" "$@"\n'), 0o755)
    for file in "bin/javac", "release":
        os.symlink(f"{java_home()}/{file}", f"jdk/{file}")
    output = Path("worker.txt")
    worker = subprocess.Popen("image/bin/baton worker --name w --address 127.0.0.1:7000 --log 127.0.0.1:9092 --dir w".split(),
                              env=os.environ | {"JAVA_HOME": os.path.abspath("jdk")}, stdout=output.open("w"), stderr=subprocess.STDOUT)
    assert wait(lambda: worker.poll() is not None or "127.0.0.1:9092" in output.read_text())
    promise("SIGILL" not in output.read_text(), "the worker's JVM died of an illegal instruction")
    assert worker.poll() is None, output.read_text()


@downloads(maven("kafka.path", "org.apache.kafka:kafka_2.13:3.9.1"))
def test_init_works_on_a_kafka_3_that_bounds_timestamps_or_names_that_setting(control):
    java = ["-Xmx300m", "-XX:TieredStopAtLevel=1", "-cp", Path("kafka.path").read_text()]
    for node in range(3):
        file = write(f"{node}.properties", f"""
          process.roles=broker,controller
          node.id={node}
          controller.quorum.voters=0@127.0.0.1:9100,1@127.0.0.1:9101,2@127.0.0.1:9102
          listeners=PLAINTEXT://127.0.0.1:900{node},CONTROLLER://127.0.0.1:910{node}
          controller.listener.names=CONTROLLER
          log.dirs=kafka-{node}
          log.cleaner.enable=false
          {"" if control else "log.message.timestamp.difference.max.ms=86400000"}""")
        jdk("java", *java, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "g", "-c", file)
        subprocess.Popen([f"{java_home()}/bin/java", *java, "kafka.Kafka", file], stderr=subprocess.DEVNULL)
    brokers = "127.0.0.1:9000,127.0.0.1:9001,127.0.0.1:9002"
    succeeded, output = attempt("init", app(MEMBERS), "--kafka", brokers)
    assert succeeded or "imestamp" in output, output
    promise(succeeded or "timestamp.difference.max.ms" in output, output)
    if succeeded:
        begin("worker", "--name", "w", "--address", "127.0.0.1:7000", "--kafka", brokers, "--dir", "w", "--port", 8080)
        Client(CLUSTER_URL).call("Member/join", "ada", 1)


@known_issue("rotated-keys")
@not_in_ci("`cluster up` has deadlines")
def test_cluster_up_gives_workers_the_new_keys_of_a_bucket(control):
    bucket = Bucket()
    keys = bucket.keys
    up = ["cluster", "up", jar(MEMBERS), "--dir", "cluster", "--port", 8080, "--workers", 1, "--worker-memory", 700,
          "--timeout", PATIENCE_SECONDS, "--", *bucket.flags]
    os.environ.update(BATON_BUCKET_ACCESS_KEY_ID="old", BATON_BUCKET_SECRET_ACCESS_KEY="old-secret")
    baton(*up)
    Client(CLUSTER_URL).call("Member/join", "ada", 1)
    if control:
        baton("cluster", "down", "--dir", "cluster")
    os.environ.update(BATON_BUCKET_ACCESS_KEY_ID="new", BATON_BUCKET_SECRET_ACCESS_KEY="new-secret")
    baton(*up)
    keys.clear()
    begin("purge", "--dir", "cluster")
    assert wait(lambda: keys)
    promise("old" not in keys, "the worker still signs with the old key")

"""Applications, commands, clusters and a receiver of effects, on the nodes of the fault harness. Files go in the current folder."""
import http.client
import http.server
import itertools
import json
import os
import re
import subprocess
import tempfile
import threading
import time
import uuid
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Callable, Optional, Sequence, TypeVar

from harness.cluster import Cluster, Sizes
from harness.host import BATON
from harness.node import Node
from harness.secret import authorization

T = TypeVar("T")
Json = Any

IMPORTS = "package shop;\nimport baton.*; import java.math.*; import java.time.*; import java.util.*;\n"
COUNTER = """
  static class Counter extends Entity { int count; Counter(String key) { super(key); } int next() { return ++count; } }
  @Workflow public static int next() { return Entity.find(Counter.class, "c").orElseGet(() -> new Counter("c")).next(); }"""
# Many JVMs start at once, and processes in different namespaces share PIDs, which name the JVM's files of counters.
JAVA_OPTIONS = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:+PerfDisableSharedMem"]
PATIENCE_SECONDS = 240
FIRST_PORTS = itertools.count(21000, 2000)


def wait(condition: Callable[[], T], seconds: float = PATIENCE_SECONDS, pause_seconds: float = 0.1) -> T:
    """Returns the condition's first true value, or else its last."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(pause_seconds)
    return value


def background(task: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


def together(count: int, task: Callable[[int], object]) -> None:
    for thread in [background(task, number) for number in range(count)]:
        thread.join()


def write(name: str, text: str) -> str:
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_bytes(text.encode())
    return name


def new_folder() -> str:
    return tempfile.mkdtemp(dir=os.getcwd())


def app(body: str) -> str:
    """A folder of sources whose class `Shop` has that body."""
    folder = new_folder()
    write(f"{folder}/shop/Shop.java", f"{IMPORTS}public class Shop {{\n{body}\n}}\n")
    return folder


def jar(body: str) -> str:
    sources = app(body)
    baton("compile", sources, "-o", sources + ".jar")
    return sources + ".jar"


def begin(*words: object) -> "subprocess.Popen[str]":
    return subprocess.Popen([BATON, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                            env=os.environ | {"BATON_JAVA_OPTS": " ".join(["-Xmx700m", *JAVA_OPTIONS])})


def attempt(*words: object) -> tuple[bool, str]:
    """Whether the command succeeded, and what it printed."""
    process = begin(*words)
    output = process.communicate()[0].strip()
    return process.returncode == 0, output


def baton(*words: object) -> str:
    succeeded, output = attempt(*words)
    assert succeeded, output
    return output


def settings(**values: int) -> list[str]:
    return [f"--set={name}={value}" for name, value in values.items()]


def dated_id(millis: Optional[int] = None) -> str:
    """A UUID of version 7."""
    random_bits = uuid.uuid4().int & (0xFFF << 64 | (1 << 62) - 1)
    return str(uuid.UUID(int=(millis or int(time.time() * 1000)) << 80 | 7 << 76 | 2 << 62 | random_bits))


def entry(method: str, *arguments: Json, id: str = "") -> Json:
    return {"id": id or uuid.uuid4().hex, "class": "Shop", "method": method, "args": arguments}


def connect(url: str, seconds: float = PATIENCE_SECONDS) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(url.removeprefix("http://"), timeout=seconds)


def send(url: str, path: str, body: Json = None, id: str = "", seconds: float = 40) -> tuple[int, str]:
    """One try. The status is 0 if none came. A body of bytes is sent as it is, and an admin route gets the worker's secret."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body, ensure_ascii=False).encode()
    headers = authorization(url, seconds) if path.startswith("/v1/admin/") else {}
    with closing(connect(url, seconds)) as connection:
        try:
            connection.request("GET" if data is None else "POST", path, data, headers | ({"Idempotency-Key": id} if id else {}))
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as trouble:
            return 0, repr(trouble)


class Client:
    """Retries as docs/http.md asks: under the same ID, at one worker after another."""

    def __init__(self, *urls: str) -> None:
        self.urls = list(urls)

    def exchange(self, path: str, body: Json = None, id: str = "", seconds: float = PATIENCE_SECONDS) -> tuple[int, str]:
        """The first final response, or else the last one."""
        deadline, urls = time.monotonic() + seconds, itertools.cycle(self.urls)
        while True:
            status, text = send(next(urls), path, body, id, min(40, max(1, deadline - time.monotonic())))
            if status not in (0, 503) or time.monotonic() > deadline:
                return status, text
            time.sleep(0.2)

    def get(self, path: str) -> Json:
        status, text = self.exchange(path)
        assert status == 200, text
        return json.loads(text)

    def reply(self, route: str, *arguments: Json, id: str = "", seconds: float = PATIENCE_SECONDS) -> Json:
        """None if there was no final reply in that time."""
        status, text = self.exchange("/v1/call/" + route, arguments, id or uuid.uuid4().hex, seconds)
        return None if status in (0, 503) else json.loads(text)

    def outcome(self, route: str, *arguments: Json, id: str = "") -> Json:
        """The result of a commit, or the type of an abort's exception."""
        reply = self.reply(route, *arguments, id=id)
        assert reply and reply["status"] in ("committed", "aborted", "read"), f"{route} gave {reply}"
        return reply["error"]["type"] if "error" in reply else reply.get("result")

    def call(self, route: str, *arguments: Json, id: str = "") -> Json:
        reply = self.reply(route, *arguments, id=id)
        assert reply and "result" in reply, f"{route} gave {reply}"
        return reply["result"]

    def batch(self, entries: Sequence[Json], seconds: float = PATIENCE_SECONDS) -> bool:
        """Whether every entry got a final reply in that time."""
        deadline = time.monotonic() + seconds
        while entries and time.monotonic() < deadline:
            status, text = self.exchange("/v1/batch", entries, seconds=deadline - time.monotonic())
            if status == 200:
                entries = [each for each, reply in zip(entries, json.loads(text)) if reply["status"] == "retry"]
            time.sleep(0.2 if entries else 0)
        return not entries

    def deploy(self, application: str, *flags: str) -> bool:
        """False if the review refused it. Any other failure is one of the set-up."""
        accepted, output = attempt("deploy", application, "--url", self.urls[0], *flags)
        print(output)
        assert accepted or "Refused" in output, output
        return accepted

    def pending_errors(self) -> list[Json]:
        return [each["lastError"] for each in self.get("/v1/admin/pending")["pending"] if each.get("lastError")]

    def await_run_at(self, run: str, label: str) -> None:
        assert wait(lambda: str(self.get("/v1/runs/" + run).get("at")) == label), f"{run} did not reach {label}"

    def end_of_run(self, run: str, exception: str) -> Json:
        """Its result, or the errors of its wakes once they name that exception."""
        end = wait(lambda: self.get("/v1/runs/" + run).get("result") or [each for each in self.pending_errors() if exception in str(each)])
        assert end, f"{run} has not ended, for another reason: {self.pending_errors()}"
        return end


class Site(Cluster, Client):
    """A cluster with its client. With no workers it is one `baton dev`."""

    def __init__(self, application: str, *flags: object, workers: int = 0, heap_megabytes: int = 700) -> None:
        place = SimpleNamespace(dir=Path(new_folder()), port=next(FIRST_PORTS), worker_flag=[])
        sizes = Sizes([f"-Xmx{heap_megabytes}m", *JAVA_OPTIONS], ["-Xmx400m", *JAVA_OPTIONS])
        Cluster.__init__(self, place, ExitStack(), application, workers, sizes, worker_flags=flags, timeout_seconds=PATIENCE_SECONDS)
        self.url, self.log = self.urls[0], self.workers[0].logs or str(self.workers[0].data)

    def up(self) -> "Site":
        if self.logs:
            self.start(self.logs)
            assert wait(lambda: all(map(self.serves, self.logs))), "the log nodes did not start"
            baton("init", self.workers[0].app, "--log", self.log)
        self.start(self.workers)
        self.await_workers(PATIENCE_SECONDS)
        return self

    def with_large_worker(self, heap_megabytes: int) -> "Site":
        """Gives the last worker that heap."""
        self.workers[-1].java_options = [f"-Xmx{heap_megabytes}m", *JAVA_OPTIONS]
        return self

    def restore_into_new_topic(self, backup: str, *flags: str) -> None:
        """Moves the only worker to that topic of the same log nodes."""
        baton("restore", backup, "--log", self.log, "--topic", "restored", *flags)
        worker, = self.workers
        worker.kill()
        worker.wipe()
        worker.flags += ["--topic", "restored"]
        worker.start()

    def await_standbys(self) -> None:
        assert wait(lambda: all(send(url, "/startupz", seconds=3)[0] == 200 for url in self.urls)), "the workers did not settle"

    def lines(self, pattern: str, nodes: Sequence[Node] = ()) -> list[str]:
        """The lines that match in all output of those nodes, or else of the workers."""
        return [f"{node.name}: {line[:200]}" for node in nodes or self.workers
                for line in node.output.read_text(errors="replace").splitlines() if re.search(pattern, line)]


def receiver(respond: Callable[[Json], bytes]) -> str:
    """Takes effects, and returns its URL. `respond` gets each event, and gives the whole HTTP response."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.wfile.write(respond(json.loads(self.rfile.read(int(self.headers["Content-Length"])))))

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

    server = Server(("127.0.0.1", 0), Handler)
    background(server.serve_forever)
    return f"http://127.0.0.1:{server.server_port}/"


def response(status: int, body: str = "", *headers: str) -> bytes:
    return "\r\n".join([f"HTTP/1.1 {status} Status", f"Content-Length: {len(body)}", "Connection: close", *headers, "", body]).encode()

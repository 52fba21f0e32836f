"""As much of S3 as workers use, in memory."""
import http.server
import re
from urllib.parse import parse_qs, unquote, urlsplit

from rig import background


class Bucket:
    """`flags` name it to a command. `keys` has the access key of each request."""

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.keys: list[str] = []
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                bucket.keys.extend(re.findall(r"Credential=(\w+)", self.headers["Authorization"]))
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body = bucket.answer(self.command, self.path, self.headers.get("Range", ""), sent)
                self.send_response(status)
                self.send_header("ETag", '"1"')
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_PUT = do_DELETE = do_GET

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        background(server.serve_forever)
        self.flags = ["--bucket", "s3://state/shop", "--bucket-endpoint", f"http://127.0.0.1:{server.server_port}"]

    def answer(self, method: str, path: str, wanted_range: str, sent: bytes) -> tuple[int, bytes]:
        url = urlsplit(path)
        name = unquote(url.path).removeprefix("/state/")
        if method == "PUT":
            self.objects[name] = sent
            return 200, b""
        if method == "DELETE":
            self.objects.pop(name, None)
            return 204, b""
        if url.query:
            prefix = parse_qs(url.query)["prefix"][0]
            items = "".join(f"<Contents><Key>{each}</Key><Size>{len(content)}</Size></Contents>"
                            for each, content in self.objects.copy().items() if each.startswith(prefix))
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{items}</ListBucketResult>".encode()
        if (content := self.objects.get(name)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        if wanted_range:
            first, last = map(int, wanted_range.removeprefix("bytes=").split("-"))
            return 206, content[first:last + 1]
        return 200, content

"""SeaweedFS on the rig's own loopback, behind a proxy that can fail, hang, act late and damage what it returns."""
import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import CLIENT, need, until

WEED = os.path.expanduser("~/.cache/cleave/seaweedfs/bin/weed")
PORT = 8333
MOODS = ("fails", "hangs", "acts late", "flips", "cuts short", "forgets", "hides", "forbids")


class Bucket:
    def __init__(self) -> None:
        self.mood = ""
        self.share = 1.0
        self.counts: Counter[str] = Counter()
        self.url = f"http://{CLIENT}:9000/history"
        self.credentials = Path("credentials").resolve()
        self.credentials.write_text("aws_access_key_id = test\naws_secret_access_key = not-for-the-logs\n")
        user = {"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "test", "secretKey": "not-for-the-logs"}]}
        Path("s3.json").write_text(json.dumps({"identities": [user]}))

    def start(self) -> None:
        os.makedirs("v/weed")
        options = ("server -dir=v/weed -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=256 "
                   "-volume.max=32 -volume.minFreeSpace=0 -s3 -s3.port.iceberg=0 -s3.config=s3.json")
        # Its parts talk through sockets in /tmp, which another run's would share.
        line = f"mount --bind . /mnt && cd /mnt && mount -t tmpfs t /tmp && exec {WEED} {options}"
        subprocess.Popen(["unshare", "--mount", "sh", "-c", line], stdout=open("weed.out", "w"), stderr=subprocess.STDOUT)
        need(until(lambda: self.ask("PUT", "") is not None, 90, 1), "the bucket couldn't be made")
        server = ThreadingHTTPServer((CLIENT, 9000), type("Handler", (Proxy,), {"bucket": self}))
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def ask(self, method: str, path: str, body: bytes | None = None) -> bytes | None:
        """Goes past the proxy."""
        line = ["curl", "-sf", "--noproxy", "*", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test:not-for-the-logs",
                "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://127.0.0.1:{PORT}/history{path}"]
        done = subprocess.run(line + (["--data-binary", "@-"] if body is not None else []), input=body, capture_output=True)
        return None if done.returncode else done.stdout

    def objects(self) -> dict[str, int]:
        found: dict[str, int] = {}
        while True:
            after = urllib.parse.quote(next(reversed(found), ""), safe="")
            page = need(self.ask("GET", f"?list-type=2&start-after={after}"), "the bucket can't be listed").decode()
            found.update((key, int(size)) for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page))
            if "<IsTruncated>true" not in page:
                return found


class Proxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    bucket: Bucket

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def forward(self, body: bytes) -> tuple[int, list[tuple[str, str]], bytes]:
        store = http.client.HTTPConnection("127.0.0.1", PORT, timeout=60)
        try:
            store.request(self.command, self.path, body or None, dict(self.headers))
            answer = store.getresponse()
            return answer.status, answer.getheaders(), answer.read()
        finally:
            store.close()

    def error(self, status: int, code: str) -> tuple[int, list[tuple[str, str]], bytes]:
        return status, [("Content-Type", "application/xml")], f"<Error><Code>{code}</Code></Error>".encode()

    def serve(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        mood = self.bucket.mood if random.random() < self.bucket.share else ""
        reads = self.command in ("GET", "HEAD")
        while mood == "hangs" == self.bucket.mood:
            time.sleep(0.1)
        if mood == "acts late" and not reads:
            threading.Timer(random.uniform(2, 25), until, [lambda: self.forward(body), 0]).start()
        if mood == "fails" or mood == "acts late" and not reads:
            status, headers, data = self.error(503, "SlowDown")
        elif mood == "forbids":
            status, headers, data = self.error(403, "AccessDenied")
        elif mood == "hides" and reads:
            status, headers, data = self.error(404, "NoSuchKey")
        elif mood == "forgets" and self.command == "PUT":
            status, headers, data = 200, [], b""
        else:
            status, headers, data = self.forward(body)
        if mood == "flips" and data and "?" not in self.path:
            at = random.randrange(len(data))
            data = data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1:]
        if mood == "cuts short" and "?" not in self.path:
            data = data[:random.randrange(len(data) + 1)]
        self.bucket.counts[f"{self.command} {status}"] += 1
        length = dict((name.lower(), value) for name, value in headers).get("content-length", "0")
        try:
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", length if self.command == "HEAD" else str(len(data)))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else data)
        except OSError:
            self.close_connection = True

    do_GET = do_HEAD = do_PUT = do_DELETE = do_POST = serve

# fixed:
# fixed: --haproxy
"""Behind the shipped proxy settings, a submission that a node may have executed must not get another node's 401.

Three mock nodes: the first one to get a request closes the connection after reading it, and the others reject it.
A lookup, and a submission that was sent once, must still get that rejection. Needs KUPARI_SOURCE.
"""

import http.server
import sys
import tempfile
import threading
import types
import urllib.error
import urllib.request

sys.dont_write_bytecode = True
from support.clients import *


def start_mock_node(received_paths):
    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_request(self):
            self.rfile.read(int(self.headers.get("Content-Length") or 0))
            is_call = self.path.startswith("/v1/payments")
            if is_call and self.path not in received_paths:
                received_paths.add(self.path)
                return
            self.send_response(401 if is_call else 200)
            self.end_headers()

        do_GET = do_HEAD = do_POST = handle_request

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return types.SimpleNamespace(port=server.server_port)


def fetch_status(url, body):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, timeout=60) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def reproduce_bug() -> str | None:
    received_paths = set()
    nodes = [start_mock_node(received_paths) for _ in range(3)]
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with (
        tempfile.TemporaryDirectory() as directory,
        start_proxy(types.SimpleNamespace(root_directory=directory), nodes, kind) as url,
    ):
        statuses = [fetch_status(url + "/v1/payments", b"{}") for _ in range(2)]
        statuses.append(fetch_status(url + "/v1/payments/id", None))
    require_value(len(received_paths) == 2, f"a node has read each request, got {statuses}")
    return None if statuses == [502, 401, 401] else f"two submissions and a lookup got {statuses}"


run_reproduction(reproduce_bug)

# fixed:
# fixed: --haproxy
"""Behind the shipped proxy settings, a change that a node may have executed must not get another node's 401.

Three mock nodes: the first one to get a request closes the connection after reading it, and the others reject it.
A lookup, and a change that was sent once, must still get that rejection. Needs KUPARI_SOURCE.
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

CASES = [
    ("POST", "/v1/payments", [502, 401]),
    ("PUT", "/v1/balance/alert", [502, 401]),
    ("DELETE", "/v1/tokens/erp", [502, 401]),
    ("GET", "/v1/payments/id", [401, 401]),
]


def start_mock_node(received_paths):
    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_request(self):
            self.rfile.read(int(self.headers.get("Content-Length") or 0))
            is_call = self.path.startswith("/v1/")
            if is_call and self.path not in received_paths:
                received_paths.add(self.path)
                return
            self.send_response(401 if is_call else 200)
            self.end_headers()

        do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = handle_request

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return types.SimpleNamespace(port=server.server_port)


def fetch_status(url, method):
    request = urllib.request.Request(url, b"{}" if method in ("POST", "PUT") else None, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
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
        for method, path, expected in CASES:
            statuses = [fetch_status(url + path, method) for _ in range(2)]
            require_value(path in received_paths, f"a node has read {path}, got {statuses}")
            if statuses != expected:
                return f"{method} {path} and its repeat got {statuses}, expected {expected}"
    return None


run_reproduction(reproduce_bug)

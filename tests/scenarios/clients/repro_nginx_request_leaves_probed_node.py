"""Behind the shipped nginx settings, a request must go to the node that has answered its probe.

nginx skips a hung node for 10 s. If that time ended between a probe and its request, the request went to the hung node.
Three mock nodes widen that interval: the first never answers, and the others take 1 s for a probe. Needs KUPARI_SOURCE.
"""

import concurrent.futures
import contextlib
import http.server
import sys
import tempfile
import threading
import time
import types
import urllib.request

sys.dont_write_bytecode = True
from support.clients import *

# The first failed probe takes 3 s, and nginx then skips the node for 10 to 11 s.
DURATION_SECONDS = 16
PROBE_DELAY_SECONDS = 1


def start_mock_node(is_hung, request_paths, stop_event):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_HEAD(self):
            stop_event.wait(None if is_hung else PROBE_DELAY_SECONDS)
            self.send_empty_response()

        def do_GET(self):
            request_paths.append(self.path)
            self.send_empty_response()

        def send_empty_response(self):
            with contextlib.suppress(OSError):
                self.send_response(200)
                self.end_headers()

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket.listen(1024)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return types.SimpleNamespace(port=server.server_port)


def reproduce_bug() -> str | None:
    paths_by_node, stop_event = [[], [], []], threading.Event()
    nodes = [start_mock_node(index == 0, paths, stop_event) for index, paths in enumerate(paths_by_node)]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        tempfile.TemporaryDirectory() as directory,
        start_proxy(types.SimpleNamespace(root_directory=directory), nodes, "nginx-shipped") as url,
        concurrent.futures.ThreadPoolExecutor(64) as executor,
    ):
        end_time = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < end_time:
            for path in ["/v1/balance", "/v1/status"]:
                executor.submit(lambda target: opener.open(target, timeout=15).close(), url + path)
            time.sleep(0.1)
    stop_event.set()
    require_value(paths_by_node[1] and paths_by_node[2], "both running nodes get requests")
    return f"the hung node got {paths_by_node[0]}" if paths_by_node[0] else None


run_reproduction(reproduce_bug)

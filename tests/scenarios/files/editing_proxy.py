"""An HTTP proxy to a devnet's node that edits its answers."""

import http.server
import json
import threading
import urllib.error
import urllib.request


def start_proxy(devnet, edit_response):
    """Returns the URL of a proxy. `edit_response(path, request_body, result)` may change each JSON result with status 200."""
    node_url = devnet.manifest["members"][0]["nodes"][0]["url"]

    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0)) or None
            headers = {"Authorization": self.headers["Authorization"], "Content-Type": "application/json"}
            try:
                response = urllib.request.urlopen(urllib.request.Request(node_url + self.path, body, headers))
            except urllib.error.HTTPError as error:
                response = error
            content = response.read()
            if response.status == 200:
                edit_response(self.path, body, result := json.loads(content))
                content = json.dumps(result).encode()
            self.send_response(response.status)
            self.send_header("Content-Type", response.headers["Content-Type"])
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = handle_request

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"

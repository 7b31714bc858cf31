# fixed:
"""A run must not pay a row that its preview has left out because of an error, even if the cause ends before the answer.

Such a row is neither in the total nor checked for duplicates. A payee that is admitted during the run is one such
cause. Here a proxy reports an error in the check of a valid row.
"""

import http.server
import json
import threading
import urllib.error
import urllib.request

from payment_run_support import create_id, run_check


def start_proxy(node_url, rejected_id):
    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0)) or None
            headers = {"Authorization": self.headers["Authorization"], "Content-Type": "application/json"}
            try:
                response = urllib.request.urlopen(urllib.request.Request(node_url + self.path, body, headers))
            except urllib.error.HTTPError as error:
                response = error
            content = response.read()
            if response.status == 200 and self.path == "/v1/payment-checks" and rejected_id.encode() in body:
                result = json.loads(content)
                result["data"][0] = {"error": PROBLEM}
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


def list_failures(devnet):
    for options, expected_minor in [([], 100), (["--atomic"], 0)]:
        payment_id = create_id()
        url = start_proxy(devnet.manifest["members"][0]["nodes"][0]["url"], payment_id)
        text = f"id,payee,amount,invoice\n{payment_id},member-1,50.00,{create_id()}\n"
        result = devnet.pay_file(f"{text}{create_id()},member-2,1.00,{create_id()}\n", *options, KUPARI_URL=url)
        assert "line 2 will not be paid" in result.stderr, result.stderr
        if (result.paid_minor, result.returncode) != (expected_minor, 1):
            yield f"the run with {options} paid {result.paid_minor}, and exited with {result.returncode}"


PROBLEM = {"title": "Conflict", "status": 409, "code": "payee_closed", "detail": "closed", "retryable": False}
run_check(list_failures)

"""A result file says `rejected` for a row that the run's own request gets paid.

Trigger: a proxy answers the first submission with 504 and delivers it late. The retry is unfunded and gets `queue_full`.
The queue has capacity again before the first request arrives. With --control, the proxy delays nothing.
"""

import csv
import http.server
import json
import threading

from support.prelude import *

QUEUE_CAPACITY, BULK_ROW_COUNT = 250000, 10000


def start_proxy(node, delayed_requests):
    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
            if self.path.startswith("/v1/payments/bulk") and not delayed_requests and not IS_CONTROL:
                delayed_requests.append((self.command, self.path, body))
                status, payload = 504, b""
            else:
                response = node.call_api(self.command, self.path, body, 30)
                status, payload = response.status, json.dumps(response.body).encode()
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def reproduce_bug():
    with create_cluster() as cluster:
        node, delayed_requests = cluster.nodes[0], []
        for start in range(0, QUEUE_CAPACITY, BULK_ROW_COUNT):
            rows = [
                {"id": f"unfunded-{index}", "payee": "member-2", "amount_minor": str(2 * DEPOSIT)}
                for index in range(start, start + BULK_ROW_COUNT)
            ]
            is_queued = wait_until(lambda: node.call_api("POST", "/v1/payments/bulk", rows, 30).status == 200, 60)
            require_value(is_queued, "the rows are queued")
        path = pathlib.Path(cluster.root_directory, "run.csv")
        path.write_text(f"id,payee,amount\ninvoice-1,member-1,{(DEPOSIT + 1250) / 100:.2f}\n")
        os.environ["KUPARI_TOKEN"] = node.token
        url = start_proxy(node, delayed_requests)
        result = cluster.run_command("pay", "--file", path, "--yes", "--wait", "0s", "--url", url)
        print_log(result.stdout, result.stderr)
        require_value(cancel_payment(node, "unfunded-0").status == 200, "one queued payment is cancelled")
        for request in delayed_requests:
            node.call_api(*request, 30)
        submit_saved_payment(cluster.members[2][0], "top-up", "member-0", 1250)
        with open(path.with_suffix(".result.csv"), encoding="utf-8-sig") as result_file:
            status = next(csv.DictReader(result_file))["status"]
        if status == "rejected" and wait_until(lambda: node.get_payment_status("invoice-1") in PAID_STATUSES, 5):
            return "invoice-1 is saved, but the result file says rejected"


run_reproduction(reproduce_bug)

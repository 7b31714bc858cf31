"""Steps that the reproductions about tokens, approvals and holds share."""

import collections
import http.client
import json
import os
import subprocess
import time

# The scenarios get these names through `from access_steps import *`.
# ruff: noqa: F401
from support.cluster import format_time, require_value, wait_until
from support.devnet import set_clock_offset
from support.prelude import DEPOSIT, IS_CONTROL, PAID_STATUSES, create_cluster, run_reproduction, start_with_faketime
from support.steps import create_backup, restore_member, restore_node, submit_saved_payment

Response = collections.namedtuple("Response", "status body")


def send_request(node, token, method, path, body=None, headers=None, timeout=20):
    """Sends one request on a new connection. Status 0 means that the outcome is unknown."""
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout)
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json", **(headers or {})}
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
        response = connection.getresponse()
        raw = response.read()
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {"code": type(error).__name__})
    finally:
        connection.close()
    try:
        return Response(response.status, json.loads(raw))
    except ValueError:
        return Response(response.status, {"raw": raw.decode(errors="replace")})


def call_api(node, token, method, path, body=None, headers=None, retry_timeout=30):
    """Like `send_request`, and repeats the request for `retry_timeout` seconds after a retryable error."""
    deadline = time.monotonic() + retry_timeout
    while True:
        response = send_request(node, token, method, path, body, headers)
        if response.status not in (0, 429, 503) or time.monotonic() > deadline:
            return response
        time.sleep(0.2)


def create_token(node, name, permissions, **rules):
    """Creates a replicated token with the member's admin token, and returns its secret."""
    body = {"name": name, "permissions": permissions, **rules}
    response = send_request(node, node.token, "POST", "/v1/tokens", body)
    if response.status in (0, 429, 503):
        response = call_api(node, node.token, "POST", "/v1/tokens", body)
        # An attempt without a definite answer has taken effect, and its secret is lost.
        if response.status == 409:
            call_api(node, node.token, "DELETE", f"/v1/tokens/{name}")
            response = call_api(node, node.token, "POST", "/v1/tokens", body)
    require_value(response.status == 201, f"token {name} is created, got {response}")
    return response.body["token"]


def create_configured_token(node, name, scope):
    """Adds a token to the configuration file of `node`, and returns its secret once the node accepts it."""
    command = [node.binary, "token", "create", "--config", node.config_file, "--name", name, "--scope", scope]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    require_value(result.returncode == 0, f"token create: {result.stderr}")
    token = next(word for word in result.stdout.split() if word.startswith("kupari_"))
    is_accepted = wait_until(lambda: send_request(node, token, "GET", "/v1/token").status == 200, 10)
    require_value(is_accepted, f"node {node.name} accepts the token {name}")
    return token


def run_client(nodes, token, *arguments):
    """Runs a client command against `nodes`, in that order."""
    urls = ",".join(f"http://127.0.0.1:{node.port}" for node in nodes)
    environment = {**os.environ, "KUPARI_URL": urls, "KUPARI_TOKEN": token}
    return subprocess.run(
        [nodes[0].binary, *map(str, arguments)],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
        check=False,
    )


def build_payment(payment_id, payee, amount, **fields):
    return {"id": payment_id, "payee": payee, "amount_minor": str(amount), **fields}


def get_payment(node, payment_id):
    return call_api(node, node.token, "GET", f"/v1/payments/{payment_id}").body


def wait_until_paid(node, payment_id, timeout=10):
    return bool(wait_until(lambda: get_payment(node, payment_id).get("status") in PAID_STATUSES, timeout, 0.2))

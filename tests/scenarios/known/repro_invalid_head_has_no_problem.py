"""A request whose HTTP head is invalid or too large must get a problem with a request id, like every other error.

Each request is sent on a new connection, and again after a valid request of each HTTP version. `--control` sends only one with an unknown path.
"""

import http.client
import json
import socket

from support.prelude import *

CASES = [
    (404, "unknown_route", "GET /unknown HTTP/1.1\r\n"),
    (431, "request_too_large", f"GET /livez HTTP/1.1\r\nCookie: {'a' * 200_000}\r\n"),
    (431, "request_too_large", f"GET /livez HTTP/1.1\r\nCookie: {'a' * 2_000_000}\r\n"),
    (431, "request_too_large", "GET /livez HTTP/1.1\r\n" + "Cookie: a\r\n" * 101),
    (431, "request_too_large", f"GET /{'a' * 200_000} HTTP/1.1\r\n"),
    (400, "invalid_parameter", "GET /v1/payments/with space HTTP/1.1\r\n"),
    (400, "invalid_parameter", "POST /v1/payments HTTP/1.1\r\nContent-Length: many\r\n"),
]


def send_head(connection: socket.socket, head: str) -> tuple[http.client.HTTPResponse, bytes]:
    connection.sendall(f"{head}Host: localhost\r\n\r\n".encode())
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response, response.read()


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        for status, code, head in CASES[: 1 if IS_CONTROL else None]:
            for valid_head in (None, "GET /livez HTTP/1.1\r\n", "GET /livez HTTP/1.0\r\nConnection: keep-alive\r\n"):
                with socket.create_connection(("127.0.0.1", cluster.nodes[0].port), 30) as connection:
                    if valid_head:
                        require_value(send_head(connection, valid_head)[0].status == 200, "/livez works")
                    response, body = send_head(connection, head)
                is_problem = response.getheader("Content-Type") == "application/problem+json"
                problem = json.loads(body) if is_problem else {}
                actual = [response.status, *map(problem.get, ("status", "code", "request_id"))]
                if actual != [status, status, code, response.getheader("X-Request-Id", "absent")]:
                    return f"{head[:50]!r} got {response.status} with the body {body!r}"
        return None


run_reproduction(reproduce_bug)

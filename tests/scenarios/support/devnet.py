"""Shared devnet helpers for the stress scripts."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import uuid

BINARY = os.environ.get("KUPARI_BINARY", "target/release/kupari")


def run_cli(*arguments, timeout=600):
    return subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=timeout, check=False
    )


class Client:
    def __init__(self, url, token, timeout=70):
        self.address = url.split("//")[1].rstrip("/")
        self.token, self.timeout, self.connection = token, timeout, None

    def send_request(self, method, path, body=None, headers=None, parse=True):
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        try:
            self.connection = self.connection or http.client.HTTPConnection(self.address, timeout=self.timeout)
            self.connection.request(
                method,
                path,
                body,
                {"Authorization": "Bearer " + self.token, "Content-Type": "application/json", **(headers or {})},
            )
            response = self.connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection = None
            return 0, {"code": repr(error)}
        if parse:
            with contextlib.suppress(ValueError):
                data = json.loads(data)
        return response.status, data


class Devnet:
    def __init__(self, directory):
        self.directory = directory

    def read_manifest(self):
        with open(self.directory + "/devnet.json") as file:
            return json.load(file)

    def get_node(self, member, replica=0):
        return self.read_manifest()["members"][member]["nodes"][replica]

    def create_client(self, member, replica=0, timeout=70):
        entry = self.read_manifest()["members"][member]
        return Client(entry["nodes"][replica]["url"], entry["token"], timeout)

    def run_command(self, *arguments):
        return run_cli("devnet", arguments[0], "--directory", self.directory, *arguments[1:])

    def get_memory_mib(self, member, field="VmRSS"):
        sizes = []
        for node in self.read_manifest()["members"][member]["nodes"]:
            with contextlib.suppress(OSError), open(f"/proc/{node['pid']}/status") as file:
                sizes += [int(line.split()[1]) // 1024 for line in file if line.startswith(field)]
        return sizes

    def find_leader(self, member):
        for replica in range(len(self.read_manifest()["members"][member]["nodes"])):
            status, body = self.create_client(member, replica, 3).send_request("GET", "/metrics")
            if status == 200 and b"\nkupari_leading 1" in body:
                return replica

    def wait_until_ready(self, member, replica=0, timeout=300):
        start = time.time()
        while time.time() - start < timeout:
            if self.create_client(member, replica, 2).send_request("GET", "/readyz")[0] == 200:
                return round(time.time() - start, 2)
            time.sleep(0.05)


def get_cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as file:
        fields = file.read().split()
    return (int(fields[13]) + int(fields[14])) / 100


@contextlib.contextmanager
def start_devnet(*options):
    parent = tempfile.mkdtemp(prefix="kupari-load-")
    devnet = Devnet(parent + "/net")
    try:
        result = devnet.run_command(
            "up", *([] if "--members" in options else ["--members", 4]), *([] if "--block-interval" in options else ["--block-interval", "1s"]), *options
        )
        assert result.returncode == 0, result.stderr
        yield devnet
    finally:
        devnet.run_command("down")
        shutil.rmtree(parent, ignore_errors=True)


def build_payment(payee, amount=1, **fields):
    return {"id": uuid.uuid4().hex, "payee": f"member-{payee}", "amount_minor": str(amount), **fields}


class FinalityProbe(threading.Thread):
    """Closed-loop single payments; latency is from first POST to status saved, with retries on the next node."""

    def __init__(self, devnet, payer, payee, replicas=None, interval=0.05):
        super().__init__(daemon=True)
        replicas = replicas or range(len(devnet.read_manifest()["members"][payer]["nodes"]))
        self.clients = [devnet.create_client(payer, replica, 8) for replica in replicas]
        self.payer, self.payee, self.interval = payer, payee, interval
        self.latencies, self.errors, self.is_stopped, self.request_start = [], {}, False, None
        self.start()

    def run(self):
        index = 0
        while not self.is_stopped:
            payment, self.request_start = build_payment(self.payee), time.time()
            while not self.is_stopped:
                status, body = self.clients[index].send_request("POST", "/v1/payments?wait=5s", payment)
                if status == 201:
                    self.latencies.append(time.time() - self.request_start)
                    break
                key = f"{status}:{body.get('code', body.get('status'))}"[:40]
                self.errors[key] = self.errors.get(key, 0) + 1
                index = (index + 1) % len(self.clients)
                time.sleep(0.05)
            self.request_start = None
            time.sleep(self.interval)

    def take_summary(self):
        values, errors, self.latencies, self.errors = sorted(self.latencies), self.errors, [], {}
        start = self.request_start
        outstanding = f" outstanding={time.time() - start:.1f}s" if start and time.time() - start > 1 else ""
        percentiles = (
            "/".join(str(round(values[min(len(values) - 1, int(len(values) * q))] * 1000)) for q in (0.5, 0.99, 1))
            if values
            else "-"
        )
        return f"[{self.payer}->{self.payee} n={len(values)} p50/p99/max={percentiles}ms {errors or ''}{outstanding}]"


def format_time(offset_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset_seconds))


def set_clock_offset(offset_file, offset):
    with open(offset_file + ".tmp", "w") as file:
        file.write(offset + "\n")
    os.replace(offset_file + ".tmp", offset_file)


def get_faketime_library() -> str:
    """Does not ask the `faketime` command, which fails if a killed process with its process id has left a semaphore."""
    path = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
    assert os.path.exists(path), "libfaketime is missing: apt-get install faketime"
    return path


@contextlib.contextmanager
def preload_faketime(offset_file):
    """Child processes read their wall-clock offset from offset_file. The system clock is unchanged."""
    set_clock_offset(offset_file, "+0")
    variables = {
        "LD_PRELOAD": get_faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": offset_file,
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(variables)
    try:
        yield
    finally:
        for name in variables:
            del os.environ[name]


def kill_ledger(devnet):
    os.kill(devnet.read_manifest()["ledger"]["pid"], 9)
    time.sleep(0.5)


def create_token(devnet, member, replica, scope):
    result = run_cli(
        "token",
        "create",
        "--config",
        devnet.get_node(member, replica)["config_file"],
        "--name",
        uuid.uuid4().hex[:8],
        "--scope",
        scope,
    )
    time.sleep(1.5)
    return next(word for word in result.stdout.split() if word.startswith("kupari_"))


def open_requests(address, token, path, count):
    import socket

    host, port = address.split(":")
    sockets = []
    for _ in range(count):
        try:
            connection = socket.create_connection((host, int(port)), timeout=3)
            connection.sendall(
                f"GET {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
        except OSError:
            break
        sockets.append(connection)
        time.sleep(0.0005)
    return sockets

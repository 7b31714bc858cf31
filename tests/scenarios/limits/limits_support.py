"""Devnet and HTTP helpers for the reproductions in this directory."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid

BINARY = os.environ.get("KUPARI_BINARY", "kupari")
IS_CONTROL = "--control" in sys.argv
START_TIME = time.time()


class SetupError(Exception):
    """The scenario could not reach the state that it tests."""


def print_log(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def require_value(value, description):
    if not value:
        raise SetupError(description)
    return value


def wait_until(predicate, timeout, interval=0.2):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.time() + timeout
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def run_cli(*arguments, timeout=600):
    return subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=timeout, check=False
    )


class Client:
    def __init__(self, url, token, timeout=70):
        self.address = url.split("//")[1].rstrip("/")
        self.token, self.timeout, self.connection = token, timeout, None

    def send_request(self, method, path, body=None, parse=True):
        """Returns the HTTP status and the body. The status is 0 after a connection error."""
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body, ensure_ascii=False, separators=(",", ":")).encode()
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"}
        try:
            self.connection = self.connection or http.client.HTTPConnection(self.address, timeout=self.timeout)
            self.connection.request(method, path, body, headers)
            response = self.connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection = None
            return 0, {"code": repr(error)}
        if parse or response.status >= 400:
            with contextlib.suppress(ValueError):
                data = json.loads(data)
        return response.status, data


class Devnet:
    def __init__(self, directory):
        self.directory = directory

    def read_manifest(self):
        with open(self.directory + "/devnet.json") as file:
            return json.load(file)

    def list_nodes(self, member):
        return self.read_manifest()["members"][member]["nodes"]

    def create_client(self, member, replica=0, timeout=70, token=None):
        entry = self.read_manifest()["members"][member]
        return Client(entry["nodes"][replica]["url"], token or entry["token"], timeout)

    def run_command(self, *arguments):
        return run_cli("devnet", arguments[0], "--directory", self.directory, *arguments[1:])

    def call_member(self, member, method, path, body=None, timeout=60, token=None, parse=True):
        """Repeats a call on each node of `member` in turn, until it gets a definite answer or `timeout` passes."""
        deadline, replica = time.time() + timeout, 0
        while True:
            replica_count = len(self.list_nodes(member))
            client = self.create_client(member, replica % replica_count, token=token)
            status, answer = client.send_request(method, path, body, parse)
            if status not in (0, 408, 429, 503) or time.time() > deadline:
                return status, answer
            replica += 1
            time.sleep(0.2)

    def read_metrics(self, member, replica):
        status, body = self.create_client(member, replica, 5).send_request("GET", "/metrics")
        lines = body.decode().splitlines() if status == 200 else []
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line and line[0] != "#"}

    def find_leader(self, member):
        for replica in range(len(self.list_nodes(member))):
            if self.read_metrics(member, replica).get("kupari_leading") == 1:
                return replica
        return None

    def read_log(self, member, replica):
        path = os.path.join(self.directory, self.list_nodes(member)[replica]["log_file"])
        with open(path, errors="replace") as file:
            return file.read()

    def count_log_lines(self, member, text):
        return sum(self.read_log(member, replica).count(text) for replica in range(len(self.list_nodes(member))))

    def get_memory_mib(self, member, field="VmRSS"):
        sizes = []
        for node in self.list_nodes(member):
            try:
                with open(f"/proc/{node['pid']}/status") as file:
                    sizes += [int(line.split()[1]) // 1024 for line in file if line.startswith(field)] or [None]
            except OSError:
                sizes.append(None)
        return sizes

    def list_warnings(self, limit=8):
        """Returns the last `limit` distinct warnings, errors and panics of each node."""
        lines = []
        for member, entry in enumerate(self.read_manifest()["members"]):
            for replica in range(len(entry["nodes"])):
                with contextlib.suppress(OSError):
                    log_lines = self.read_log(member, replica).splitlines()
                    selected = [line for line in log_lines if any(word in line for word in ("WARN", "ERROR", "panick"))]
                    distinct = list({line[28:110]: line for line in selected}.values())
                    lines += [f"{member}.{replica} {line[11:330]}" for line in distinct[-limit:]]
        return lines


@contextlib.contextmanager
def start_devnet(*options):
    parent = tempfile.mkdtemp(prefix="kupari-limits-")
    devnet = Devnet(parent + "/net")
    defaults = [("--members", 4), ("--block-interval", "1s")]
    defaults = [part for name, value in defaults if name not in options for part in (name, value)]
    try:
        result = devnet.run_command("up", *defaults, *options)
        require_value(result.returncode == 0, f"devnet up: {result.stderr[-1000:]}")
        yield devnet
    finally:
        devnet.run_command("down")
        if log_directory := os.environ.get("KUPARI_LOG_DIRECTORY"):
            for directory, _, names in os.walk(parent):
                for name in (name for name in names if name.endswith(".log")):
                    os.makedirs(log_directory, exist_ok=True)
                    target = os.path.relpath(os.path.join(directory, name), devnet.directory).replace("/", "_")
                    shutil.copy(os.path.join(directory, name), os.path.join(log_directory, target))
        shutil.rmtree(parent, ignore_errors=True)


def build_payment(payee, amount=1, **fields):
    return {"id": uuid.uuid4().hex, "payee": f"member-{payee}", "amount_minor": str(amount), **fields}


def format_time(offset_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset_seconds))


def submit_rows(devnet, member, rows, query="", token=None, chunk_size=10_000):
    """Submits `rows` in bulk calls, and returns the number of rows with each status or error code."""
    counts = {}
    for start in range(0, len(rows), chunk_size):
        body = {"payments": rows[start : start + chunk_size]}
        _status, answer = devnet.call_member(member, "POST", "/v1/payments/bulk" + query, body, token=token)
        results = answer["data"] if "data" in answer else [{"error": answer}] * len(body["payments"])
        for result in results:
            key = result["error"].get("code") if "error" in result else result["status"]
            counts[key] = counts.get(key, 0) + 1
    return counts


class FinalityProbe(threading.Thread):
    """Pays one payment at a time. The latency runs from the first request to the status `saved`."""

    def __init__(self, devnet, payer, payee, interval=0.1, **fields):
        super().__init__(daemon=True)
        self.clients = [devnet.create_client(payer, index, 8) for index in range(len(devnet.list_nodes(payer)))]
        self.payer, self.payee, self.interval, self.fields = payer, payee, interval, fields
        self.latencies, self.errors, self.is_stopped, self.request_start = [], {}, False, None
        self.start()

    def run(self):
        index = 0
        while not self.is_stopped:
            payment, self.request_start = build_payment(self.payee, **self.fields), time.time()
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

    def get_worst_latency(self):
        start = self.request_start
        return max([*self.latencies, time.time() - start if start else 0])

    def take_summary(self):
        worst = self.get_worst_latency()
        values, errors, self.latencies, self.errors = sorted(self.latencies), self.errors, [], {}
        median = f"{values[len(values) // 2]:.2f}" if values else "-"
        return f"[{self.payer}->{self.payee} saved={len(values)} p50={median}s max={worst:.2f}s {errors or ''}]"


def run_reproduction(reproduce_bug):
    """Exits with 1 if `reproduce_bug` returns a description, 0 if it returns none, and 2 after an exception."""
    try:
        description = reproduce_bug()
    except BaseException as error:
        if not isinstance(error, SetupError):
            traceback.print_exc(file=sys.stdout)
        print(f"INCONCLUSIVE: {error!r}", flush=True)
        os._exit(2)
    print(f"BUG: {description}" if description else "OK: the promise holds", flush=True)
    os._exit(1 if description else 0)

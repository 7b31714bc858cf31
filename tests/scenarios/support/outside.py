"""Functions that the reproductions in this directory share."""

import collections
import copy
import os
import pathlib
import socket
import struct
import subprocess
import sys
import threading
import traceback

sys.dont_write_bytecode = True
from support.cluster import Cluster, SetupError, allocate_port, format_time, require_value, wait_until

IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "REPRO_PARENT_NAMESPACES"


def report_verdict(reproduce_fault):
    """Exits with 1 if `reproduce_fault` returns a description, 0 if it returns None, and 2 after an exception."""
    try:
        description = reproduce_fault()
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        print(f"INCONCLUSIVE: {error}", flush=True)
        sys.exit(2)
    print(f"FAULT: {description}" if description else "OK: the promise holds", flush=True)
    sys.exit(1 if description else 0)


def run_client(node, *arguments, url=None, environment=None, timeout=90):
    """Runs a `kupari` command against `node`, or against `url` with the token of `node`."""
    variables = dict(os.environ, KUPARI_URL=url or f"http://127.0.0.1:{node.port}", KUPARI_TOKEN=node.token)
    variables.update(environment or {})
    return subprocess.run(
        [node.binary, *arguments], env=variables, capture_output=True, text=True, timeout=timeout, check=False
    )


def list_received_ids(node):
    """Returns the payment id of each `payment.received` event in the feed of `node`."""
    events = require_value(
        wait_until(lambda: (feed := node.read_feed()) is not None and [feed], 20), "the feed is readable"
    )[0]
    return [event["data"]["id"] for event in events if event["type"] == "payment.received"]


def submit_bulk_payments(node, rows, timeout=60):
    """Repeats the bulk request of `rows` until every row is saved, and returns the results."""

    def submit_once():
        response = node.call_api("POST", "/v1/payments/bulk?wait=10s", rows, timeout=30)
        results = response.body["data"] if response.status == 200 else []
        return results if results and all(result.get("status") in ("saved", "settled") for result in results) else None

    return require_value(wait_until(submit_once, timeout, 0.2), f"{len(rows)} payments are saved within {timeout} s")


def enter_private_namespaces():
    """Restarts the script in new network and mount namespaces, in which only the loopback interface exists."""
    namespaces = [os.readlink(f"/proc/self/ns/{name}") for name in ("net", "mnt")]
    if NAMESPACE_VARIABLE in os.environ:
        require_value(not set(namespaces) & set(os.environ[NAMESPACE_VARIABLE].split()), "both namespaces are private")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    command = ["unshare", "--net", "--mount", "--propagation", "private"] + (
        [] if os.getuid() == 0 else ["--map-root-user"]
    )
    require_value(subprocess.run(command + ["true"], check=False).returncode == 0, "unshare can create namespaces")
    os.execvpe(
        command[0],
        command + [sys.executable, *sys.argv],
        dict(os.environ, **{NAMESPACE_VARIABLE: " ".join(namespaces)}),
    )


class NameServer:
    """A DNS server on `address` that resolves every name to 127.0.0.1, or drops queries while `is_silent`."""

    def __init__(self, address):
        self.address, self.is_silent = address, False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, client_address = self.socket.recvfrom(512)
            question = query[12 : query.index(b"\0", 12) + 5]
            is_ipv4_query = question[-4:-2] == b"\0\1"
            record = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 60, 4, 127, 0, 0, 1) if is_ipv4_query else b""
            if not self.is_silent:
                self.socket.sendto(
                    query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4_query, 0, 0) + question + record, client_address
                )


def start_name_servers(directory):
    """Starts a primary and a secondary server, and lists both, with default options, in the namespace's resolv.conf."""
    require_value(NAMESPACE_VARIABLE in os.environ, "enter_private_namespaces has run")
    servers = [NameServer("127.0.0.2"), NameServer("127.0.0.3")]
    path = pathlib.Path(directory, "resolv.conf")
    path.write_text("".join(f"nameserver {server.address}\n" for server in servers))
    subprocess.run(["mount", "--no-mtab", "--bind", path, "/etc/resolv.conf"], check=True)
    return servers


class Nginx:
    """A context manager that runs nginx on loopback with default settings and the block `location`."""

    def __init__(self, directory, location):
        self.port = allocate_port()
        self.directory = pathlib.Path(directory, f"nginx-{self.port}")
        self.directory.mkdir()
        temporary_paths = "".join(
            f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        (self.directory / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {}\n"
            f"http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{self.port}; {location} }} }}\n"
        )

    def __enter__(self):
        self.process = subprocess.Popen(["nginx", "-p", self.directory, "-e", "error.log", "-c", "nginx.conf"])
        if not wait_until(self.is_listening, 10):
            self.__exit__()
            raise SetupError("nginx does not listen within 10 s")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def is_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def create_client(self, node):
        """Returns a copy of `node` whose requests go through this proxy."""
        client = copy.copy(node)
        client.port, client.idle_connections = self.port, collections.deque()
        return client


def start_with_read_errors(node, paths, occurrences):
    """Starts `node` under strace. Reads of `paths` fail with EIO at `occurrences`, a `when=` expression.

    Returns a function that counts the injected errors. With -D, the node is the child and strace ends with it.
    """
    trace_path = pathlib.Path(node.config_file).with_name("strace.log")
    command = [
        "strace",
        "-D",
        "-f",
        "-qq",
        "--seccomp-bpf",
        "-o",
        trace_path,
        "-e",
        "trace=read,pread64",
        "-e",
        f"inject=read,pread64:error=EIO:when={occurrences}",
    ]
    for path in paths:
        command += ["-P", path]
    with open(node.log_file, "ab") as log_file:
        node.process = subprocess.Popen(
            command + [node.binary, "node", "run", "--config", node.config_file],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )
    return lambda: trace_path.read_text().count("(INJECTED)") if trace_path.exists() else 0


def find_log_files(node, text):
    """Returns the log files of the stopped `node` that contain `text`."""
    return [path for path in pathlib.Path(node.data_directory).glob("log*") if text.encode() in path.read_bytes()]

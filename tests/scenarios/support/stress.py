"""Shared code of the reproductions in this directory."""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.dont_write_bytecode = True
from support.byzantine_script import start_script
from support.cluster import find_example
from support.devnet import Client, FinalityProbe, build_payment, create_token, format_time, run_cli
from support.network import create_network, print_log, wait_until

IS_CONTROL = "--control" in sys.argv
BUG_EXISTS, PROMISE_HOLDS, INCONCLUSIVE = 1, 0, 2


def run_reproduction(reproduce):
    """Runs reproduce, which returns (exit_status, message), and prints the verdict last."""
    try:
        exit_status, message = reproduce()
    except Exception as error:
        traceback.print_exc()
        exit_status, message = INCONCLUSIVE, repr(error)
    print(
        {BUG_EXISTS: "BUG", PROMISE_HOLDS: "OK", INCONCLUSIVE: "INCONCLUSIVE"}[exit_status] + ": " + message, flush=True
    )
    sys.exit(exit_status)


def submit_rows(network, member, rows, expected_statuses=("saved", "settled"), timeout=60):
    """Repeats one bulk request on the nodes of member until every row has one of expected_statuses."""
    path = "/v1/payments/bulk" + ("" if "queued" in expected_statuses else "?wait=20s")
    deadline = time.time() + timeout
    while time.time() < deadline:
        for key in network.list_nodes(member):
            status, body = network.create_client(*key).send_request("POST", path, rows)
            if status == 200 and all(row.get("status") in expected_statuses for row in body["data"]):
                return body["data"]
        time.sleep(0.5)
    raise TimeoutError(f"rows did not reach {expected_statuses} within {timeout} s: {status} {str(body)[:200]}")


def count_log_lines(network, keys, text):
    """Returns the number of occurrences of text in the logs of the nodes in keys."""
    return sum(open(network.get_entry(key)["log_file"]).read().count(text) for key in keys)


class PeerLink:
    """Plays the node at key, which must not be running. received_counts is keyed by message tag."""

    def __init__(self, network, key):
        self.process = start_script("--raw", network.get_entry(key)["config_file"])
        network.processes[key] = self.process
        self.received_counts = {}
        threading.Thread(target=self.read_messages, daemon=True).start()

    def read_messages(self):
        for line in self.process.stdout:
            tag = int(line.split()[1][:2], 16)
            self.received_counts[tag] = self.received_counts.get(tag, 0) + 1

    def send_message(self, member, message):
        self.process.stdin.write(f"{member} {message.hex()}\n")
        self.process.stdin.flush()


def read_peak_memory_mib(network, key):
    """Returns VmHWM of the process at key."""
    with open(f"/proc/{network.processes[key].pid}/status") as file:
        return next(int(line.split()[1]) // 1024 for line in file if line.startswith("VmHWM"))


def open_connection(network, key):
    host, port = network.get_entry(key)["url"].split("//")[1].rstrip("/").split(":")
    return socket.create_connection((host, int(port)), timeout=70)


def format_request(method, path, token, content_length=0):
    return f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {content_length}\r\n\r\n".encode()


class ThrottledProxy:
    """A loopback TCP proxy. bytes_per_second limits each direction of each connection; None is unlimited."""

    def __init__(self, target_address):
        self.target_port, self.bytes_per_second, self.byte_count = int(target_address.rsplit(":", 1)[1]), None, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                threading.Thread(target=self.copy_bytes, args=(source, destination), daemon=True).start()

    def copy_bytes(self, source, destination):
        ready_time = 0
        try:
            while data := source.recv(65536):
                if rate := self.bytes_per_second:
                    ready_time = max(ready_time, time.monotonic() - 0.02) + len(data) / rate
                    time.sleep(max(0, ready_time - time.monotonic()))
                self.byte_count += len(data)
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()


def create_sibling_proxies(network, member):
    """Routes the links between the nodes of member through proxies. Call it before the nodes start."""
    name, proxies = f"member-{member}", []
    for key in network.list_nodes(member):
        with open(network.directory + "/addresses.json") as file:
            addresses = json.load(file)
        own_proxies = [ThrottledProxy(address) for address in addresses[name]]
        addresses[name] = [proxy.address for proxy in own_proxies]
        path = f"{network.directory}/addresses-{key[0]}-{key[1]}.json"
        with open(path, "w") as file:
            json.dump(addresses, file)
        network.set_option(key, "address_book_file", path)
        proxies += own_proxies
    return proxies

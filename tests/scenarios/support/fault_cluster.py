"""A cluster with directed link faults, ledger link faults, SIGTERM and one adjustable wall clock."""

import contextlib
import json
import multiprocessing
import os
import random
import re
import select
import signal
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.cluster import Cluster, SetupError, format_time, require_value, run_reproduction, wait_until
from support.devnet import get_faketime_library
from support.steps import create_backup, kill_member, restore_node, start_member, submit_saved_payment


def run_proxies(pipe, routes):
    """Forwards TCP for `routes`, a map from (dialer, listener) to the listener's port.

    Commands on `pipe`: ("rules", {(source, destination): "hold" | "reset"}) and ("listen", (listener, is_listening)).
    "hold" delays one direction until the rule is removed. A stopped listener's proxy refuses connections.
    """
    host = "127.%d.%d.%d" % tuple(random.SystemRandom().randint(2, 250) for _ in range(3))
    poller, listeners, ends, rules, listening = select.epoll(), {}, {}, {}, set()
    for route in routes:
        with socket.socket() as probe:
            probe.bind((host, 0))
            address = probe.getsockname()
        listener = socket.socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(address)
        listener.setblocking(False)
        listeners[listener.fileno()] = (listener, route)
    pipe.send({route: "%s:%d" % listener.getsockname() for listener, route in listeners.values()})
    poller.register(pipe.fileno(), select.EPOLLIN)

    class End:
        def __init__(self, connection, direction):
            self.connection, self.direction, self.output, self.mask = connection, direction, b"", 0
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            ends[connection.fileno()] = self

        def update_mask(self):
            can_read = not self.other.output and self.direction not in rules
            mask = select.EPOLLIN * can_read | select.EPOLLOUT * bool(self.output)
            if mask != self.mask:
                if not mask:
                    poller.unregister(self.connection)
                else:
                    (poller.modify if self.mask else poller.register)(self.connection, mask)
                self.mask = mask

        def flush_output(self):
            try:
                self.output = self.output[self.connection.send(self.output) :]
            except BlockingIOError:
                pass
            except OSError:
                self.output = b""  # The read side reports the closure once its direction is open.

        def close_pair(self):
            for end in (self, self.other):
                ends.pop(end.connection.fileno(), None)
                end.connection.close()

    parent_id = os.getppid()
    while os.getppid() == parent_id:
        for descriptor, _ in poller.poll(1):
            if descriptor == pipe.fileno():
                command, value = pipe.recv()
                if command == "rules":
                    rules = value
                    for end in list(ends.values()):
                        if rules.get(end.direction) == "reset":
                            end.close_pair()
                    for end in ends.values():
                        end.update_mask()
                else:
                    for listener, route in listeners.values():
                        if route[1] == value[0] and value[1] != (route in listening):
                            listening ^= {route}
                            if value[1]:
                                listener.listen(128)
                                poller.register(listener, select.EPOLLIN)
                            else:
                                poller.unregister(listener)
                                listener.shutdown(socket.SHUT_RD)
                pipe.send(None)
                break
            if descriptor in listeners:
                listener, route = listeners[descriptor]
                try:
                    client = listener.accept()[0]
                except OSError:
                    continue
                try:
                    if "reset" in (rules.get(route), rules.get(route[::-1])):
                        raise ConnectionResetError
                    server = socket.create_connection(("127.0.0.1", routes[route]), 0.05)
                except OSError:
                    client.close()
                    continue
                left, right = End(client, route), End(server, route[::-1])
                left.other, right.other = right, left
                left.update_mask(), right.update_mask()
            elif end := ends.get(descriptor):
                if end.output:
                    end.flush_output()
                if end.mask & select.EPOLLIN:
                    try:
                        data = end.connection.recv(1 << 18)
                    except BlockingIOError:
                        data = None
                    except OSError:
                        data = b""
                    if data == b"":
                        end.close_pair()
                        continue
                    if data:
                        end.other.output += data
                        end.other.flush_output()
                end.update_mask(), end.other.update_mask()


def set_option(server, name, value):
    with open(server.config_file) as config_file:
        text = re.sub(rf"(?m)^{name} = .*\n", "", config_file.read())
    with open(server.config_file, "w") as config_file:
        config_file.write(f"{name} = {json.dumps(value)}\n" + text)


class FaultCluster(Cluster):
    """Every link between two servers passes through one proxy process."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        with open(os.path.join(self.root_directory, "net", "addresses.json")) as address_file:
            addresses = json.load(address_file)
        routes = {
            (dialer.name, node.name): int(addresses[f"member-{node.member}"][node.replica].rsplit(":", 1)[1])
            for dialer in self.nodes
            for node in self.nodes
        }
        routes.update({(node.name, "ledger"): self.ledger.port for node in self.nodes})
        self.pipe, child_pipe = multiprocessing.Pipe()
        self.pipe_lock = threading.Lock()
        self.proxy_process = multiprocessing.Process(target=run_proxies, args=(child_pipe, routes), daemon=True)
        self.proxy_process.start()
        child_pipe.close()
        proxies = self.pipe.recv()
        for dialer in self.nodes:
            path = os.path.join(os.path.dirname(dialer.config_file), "addresses.json")
            with open(path, "w") as address_file:
                json.dump(
                    {
                        f"member-{index}": [proxies[dialer.name, node.name] for node in nodes]
                        for index, nodes in enumerate(self.members)
                    },
                    address_file,
                )
            set_option(dialer, "address_book_file", path)
            set_option(dialer, "ledger_url", "http://" + proxies[dialer.name, "ledger"])
        for server in self.nodes + [self.ledger]:
            self.wrap_server(server)

    def wrap_server(self, server):
        kill_server, server.environment, server.is_terminating = server.kill, {}, False

        def start_process():
            if server.process:
                return
            command = server.prepare_command()
            with open(server.log_file, "ab") as log:
                server.process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, **server.environment}
                )
            self.send_command("listen", (server.name, True))

        def kill_process():
            exit_count = len(server.unexpected_exit_codes)
            self.send_command("listen", (server.name, False))
            kill_server()
            if server.is_terminating and server.unexpected_exit_codes[exit_count:] in ([0], [-signal.SIGTERM]):
                server.unexpected_exit_codes.pop()
            server.is_terminating = False

        server.start, server.kill = start_process, kill_process

    def send_command(self, command, value):
        with self.pipe_lock, contextlib.suppress(OSError, EOFError):
            self.pipe.send((command, value))
            self.pipe.recv()

    def set_link_rules(self, rules):
        """`rules` maps (source name, destination name) to "hold" or "reset"."""
        self.send_command("rules", dict(rules))

    def set_clock_offset(self, server, offset_seconds):
        """Takes effect within 1 s if `server` was started after the first call."""
        path = os.path.join(os.path.dirname(server.config_file), "clock-offset")
        with open(path + ".new", "w") as offset_file:
            offset_file.write("%+d\n" % offset_seconds)
        os.replace(path + ".new", path)
        server.environment.update(
            LD_PRELOAD=get_faketime_library(),
            FAKETIME_TIMESTAMP_FILE=path,
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
        )

    def __exit__(self, *arguments):
        super().__exit__(*arguments)
        self.proxy_process.kill()

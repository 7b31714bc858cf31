"""Fixtures of the reproductions in this directory.

KUPARI_BINARY names the program. nginx and haproxy are taken from PATH. The shipped proxy settings are
read from packaging/proxies/ of the checkout that KUPARI_SOURCE names.
"""

import contextlib
import csv
import os
import re
import socket
import subprocess
import sys
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
from support.cluster import Cluster, SetupError, allocate_port, format_time, require_value, wait_until

IS_CONTROL = "--control" in sys.argv
FAST_BLOCKS = ("--block-interval", "500ms")


def get_url(node):
    return f"http://127.0.0.1:{node.port}"


def start_command(cluster, member, urls, *arguments, **variables):
    environment = dict(
        os.environ, KUPARI_URL=",".join(urls), KUPARI_TOKEN=cluster.members[member][0].token, **variables
    )
    return subprocess.Popen(
        [cluster.binary, *map(str, arguments)],
        env=environment,
        text=True,
        cwd=cluster.root_directory,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def finish_command(process, timeout=120):
    """Returns the CompletedProcess. Its returncode is None if the process was killed after `timeout` seconds."""
    try:
        stdout, stderr = process.communicate(timeout=timeout)
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)
    except subprocess.TimeoutExpired:
        process.kill()
        return subprocess.CompletedProcess(process.args, None, *process.communicate())


def run_command(cluster, member, *arguments, urls=None, timeout=120, **variables):
    urls = urls or [get_url(node) for node in cluster.members[member]]
    return finish_command(start_command(cluster, member, urls, *arguments, **variables), timeout)


def write_file(cluster, name, text):
    path = Path(cluster.root_directory) / name
    path.write_text(text, encoding="utf-8")
    return path


def read_result_rows(path):
    with open(Path(path).with_suffix(".result.csv"), encoding="utf-8-sig", newline="") as result_file:
        return list(csv.DictReader(result_file))


def call_member(cluster, member, method, path, body=None, timeout=40):
    """Repeats the call on the running nodes of `member` until a response is not retryable."""

    def call_nodes():
        for node in cluster.members[member]:
            if node.process and not node.is_paused:
                response = node.call_api(method, path, body, 20)
                if response.status not in (0, 408, 429, 503):
                    return response

    return require_value(wait_until(call_nodes, timeout, 0.2), f"member-{member} answers {method} {path}")


def require_paused(node):
    """Fails if something else has resumed `node`, as the kernel does in an orphaned process group."""
    if node.is_paused:
        require_value(
            "State:\tT" in Path(f"/proc/{node.process.pid}/status").read_text(), f"node {node.name} is still stopped"
        )


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def read_shipped_settings(name, nodes):
    """Returns packaging/proxies/`name` with the addresses of the three `nodes`."""
    source_directory = require_value(os.environ.get("KUPARI_SOURCE"), "KUPARI_SOURCE names a checkout")
    text = (Path(source_directory) / "packaging" / "proxies" / name).read_text()
    expected_count = 3 * len(re.findall(r"(?m)^(?:upstream|backend|map \$kupari_probed_node) ", text))
    text, count = re.subn(r"10\.0\.0\.1(\d):7001", lambda match: f"127.0.0.1:{nodes[int(match[1])].port}", text)
    require_value(count == expected_count and "10.0.0." not in text, f"{name} has three example addresses per group")
    # A member with fewer nodes repeats an address, which nginx refuses as a key of a map.
    return re.sub(r"(?ms)^ +(\S+) kupari_node_\d;\n(?=.*^ +\1 kupari_node_)", "", text)


@contextlib.contextmanager
def start_proxy(cluster, nodes, kind):
    """Yields the URL of a proxy in front of `nodes`. `kind` is nginx-default, nginx-shipped or haproxy-shipped.

    The shipped settings are changed only in their addresses, their log file and the removal of TLS.
    """
    port = allocate_port()
    directory = Path(cluster.root_directory) / f"proxy-{port}"
    directory.mkdir()
    config_path = directory / "proxy.conf"
    if kind == "haproxy-shipped":
        text, count = re.subn(r"bind :443.*", f"bind 127.0.0.1:{port}", read_shipped_settings("haproxy.cfg", nodes))
        require_value(count == 1, "haproxy.cfg binds port 443")
        config_path.write_text(text)
        command = ["haproxy", "-db", "-f", config_path]
    else:
        if kind == "nginx-shipped":
            site, count = re.subn(
                r"listen 443 ssl;", f"listen 127.0.0.1:{port};", read_shipped_settings("nginx.conf", nodes)
            )
            require_value(count == 1, "nginx.conf listens on port 443")
            site = re.sub(r" *ssl_certificate.*\n", "", site).replace("/var/log/nginx", str(directory))
        else:
            servers = "".join(f"server 127.0.0.1:{node.port};" for node in nodes)
            site = f"upstream nodes {{ {servers} }} server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; }} }}"
        paths = "".join(
            f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        config_path.write_text(
            f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}}\n"
            f"http {{ access_log off; {paths}\n{site}\n}}\n"
        )
        command = ["nginx", "-e", directory / "error.log", "-c", config_path]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        require_value(wait_until(lambda: is_listening(port), 10), f"{kind} listens")
        yield f"http://127.0.0.1:{port}"
    finally:
        process.kill()
        process.wait()


def run_reproduction(reproduce_bug):
    """Exits with 1 if `reproduce_bug` returns a description, 0 if it returns None, and 2 after any error."""
    try:
        description = reproduce_bug()
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the promise holds")
    sys.exit(1 if description else 0)

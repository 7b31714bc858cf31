"""A private network namespace, and the silent failure of one node's machine within it."""

import os
import re
import signal
import subprocess
import sys


def enter_network_namespace():
    """Runs the calling script again in a new network namespace, which has only a loopback interface."""
    if os.environ.get("KUPARI_IN_NAMESPACE"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    os.environ["KUPARI_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--user", "--map-root-user", "--net", sys.executable, *sys.argv])


def drop_process_packets(process_id):
    """Stops the process and drops every packet of its sockets, so that no peer gets an ACK or a reset."""
    os.kill(process_id, signal.SIGSTOP)
    lines = subprocess.run(["ss", "-Htanp"], capture_output=True, text=True, check=True).stdout.splitlines()
    ports = {re.sub(".*:", "", line.split()[3]) for line in lines if f"pid={process_id}," in line}
    port_set = "{" + ",".join(sorted(ports)) + "}"
    rules = f"""table inet vanished {{ chain input {{ type filter hook input priority 0
        tcp dport {port_set} drop
        tcp sport {port_set} drop
    }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

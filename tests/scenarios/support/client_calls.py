"""Command-line steps on top of the harness of support.py."""

import csv
import os
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
from support.prelude import *


def get_url(node):
    return f"http://127.0.0.1:{node.port}"


def run_client(cluster, nodes, *arguments, binary=None, timeout=120, **variables):
    """Runs a command whose KUPARI_URL lists `nodes` in order."""
    environment = dict(os.environ, KUPARI_URL=",".join(map(get_url, nodes)), KUPARI_TOKEN=nodes[0].token, **variables)
    return subprocess.run(
        [binary or cluster.binary, *map(str, arguments)],
        env=environment,
        cwd=cluster.root_directory,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
        check=False,
    )


def write_file(cluster, name, text):
    path = pathlib.Path(cluster.root_directory) / name
    path.write_text(text, encoding="utf-8")
    return path


def read_result_rows(path):
    with open(path.with_suffix(".result.csv"), encoding="utf-8-sig", newline="") as result_file:
        return list(csv.DictReader(result_file))


def close_link_at_settlement_fetch(proxy, allowed_count):
    """Makes the ledger `proxy` fail for good at the first fetch of settlements after `allowed_count` fetches."""
    fetches = []

    def filter_request(data):
        if b"with_pairs=true" in data:
            fetches.append(data)
        if len(fetches) > allowed_count:
            proxy.mode = "close"
            return b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

    proxy.request_filter = filter_request

"""A node rebuilds an index that it cannot use, and a member recovers from a restart by itself.

A file server creates an empty metadata directory, `@eaDir`, in each directory of the archive volume, which
holds the indexes by default. The member's nodes then restart. With --control, no directory is created.
"""

import pathlib
import sys

sys.dont_write_bytecode = True
from support.outside import *


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "1s"])
    nodes, archive_directory = cluster.members[0], pathlib.Path(cluster.root_directory, "archive")
    archive_directory.mkdir()
    for node in nodes:
        with open(node.config_file, "a") as config_file:
            config_file.write(f'\n[archive]\ndirectory = "{archive_directory}"\n')
    with cluster:
        for start in range(0, 30_000, 5_000):
            submit_bulk_payments(
                nodes[0],
                [
                    {"id": f"leg-{index}", "payee": "member-1", "amount_minor": "1"}
                    for index in range(start, start + 5_000)
                ],
            )
        require_value(
            wait_until(lambda: len(list(archive_directory.glob("*/index/*"))) >= len(nodes), 20),
            "the indexes have files",
        )
        for directory in [] if IS_CONTROL else [path for path in archive_directory.rglob("*") if path.is_dir()]:
            (directory / "@eaDir").mkdir()
        for node in nodes:
            node.kill()
        for node in nodes:
            node.start()
        wait_until(lambda: all(node.process.poll() is not None or node.is_ready() for node in nodes), 60, 0.2)
        exit_codes = [node.process.poll() for node in nodes]
        if any(exit_code is not None for exit_code in exit_codes):
            print(
                *[
                    line[:200]
                    for line in pathlib.Path(nodes[0].log_file).read_text().splitlines()
                    if "ERROR" in line or "assertion" in line
                ],
                sep="\n",
            )
            return f"the member's nodes exit at their start with {exit_codes}"
        if not cluster.wait_until_ready(nodes, 20):
            return "the member is not ready 80 s after its restart"
        if nodes[0].get_payment_status("leg-0") not in ("saved", "settled"):
            return "the member does not find the saved payment leg-0"


report_verdict(reproduce_fault)

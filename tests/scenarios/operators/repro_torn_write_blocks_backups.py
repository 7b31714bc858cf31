"""The start after a torn last log write repairs it, so `verify` and `backup` succeed again.

All nodes of member 0 are killed, and each log gets the first sector of one more frame, as a power loss
leaves a write that was never synced or acknowledged. `--control` kills the nodes without a torn write.
"""

import os
import struct
import time
import zlib

from support.operator_cluster import *

SECTOR_BYTES, HEADER_BYTES, GENERATION_ID_BYTES, FORMAT_VERSION = 512, 67, 51, 3


def append_torn_frame(data_directory):
    """Writes the first sector of a 2,000-byte frame after the last frame of the newest generation (docs/storage.md, Log)."""

    def read_file(path):
        with open(path, "rb") as log_file:
            return log_file.read()

    paths = [os.path.join(data_directory, name) for name in ("log-0", "log-1")]
    path = max(paths, key=lambda path: struct.unpack_from("<Q", read_file(path)))
    contents, offset = read_file(path), 0
    generation_id = contents[:GENERATION_ID_BYTES]
    while contents[offset : offset + GENERATION_ID_BYTES] == generation_id:
        (payload_length,) = struct.unpack_from("<Q", contents, offset + GENERATION_ID_BYTES)
        offset += -(-(HEADER_BYTES + payload_length) // SECTOR_BYTES) * SECTOR_BYTES
    require_value(offset + SECTOR_BYTES <= len(contents), "the log file has a free sector")
    payload = os.urandom(2000)
    header = generation_id + struct.pack("<QI", len(payload), zlib.crc32(payload))
    header += struct.pack("<I", zlib.crc32(struct.pack("<IQ", FORMAT_VERSION, offset) + header))
    with open(path, "r+b") as log_file:
        log_file.seek(offset)
        log_file.write((header + payload)[:SECTOR_BYTES])


def reproduce_fault():
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        nodes = cluster.members[0]
        submit_saved_payment(nodes[0], "before", "member-1", 100)
        kill_member(cluster, 0)
        if not IS_CONTROL:
            for node in nodes:
                append_torn_frame(node.data_directory)
        start_member(cluster, 0)
        submit_saved_payment(nodes[0], "after", "member-1", 100)
        time.sleep(5)
        failures = []
        for node in nodes:
            output_directory = os.path.join(cluster.root_directory, f"backup-{node.replica}")
            for arguments in (["verify"], ["backup", "--output-directory", output_directory]):
                result = cluster.run_command(*arguments, "--config", node.config_file)
                print(
                    f"node {node.name}: {arguments[0]}: exit code {result.returncode}: {(result.stdout + result.stderr).strip()}"
                )
                if result.returncode != 0:
                    failures.append(f"{arguments[0]} {node.name}")
        if failures:
            return f"the nodes have restarted and are ready, but these commands fail: {', '.join(failures)}"


run_reproduction(reproduce_fault)

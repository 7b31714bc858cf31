# fixed:
"""A node reads a whole index file into memory if the file ends with zeros, before it can discard that file.

The script appends 2 GiB of zeros to a run of the id index. That is a large unfinished merge whose length has survived
a power loss without its contents, or a large run whose last sector is zeroed.
The manual gives a node 1 GB. `--control` ends the same file with other bytes.
"""

import pathlib

import isolation  # noqa: F401
from support.prelude import IS_CONTROL, create_cluster, require_value, run_reproduction, wait_until

FILE_BYTES = 2 << 30
MAX_RESIDENT_MIB = 1024


def read_peak_resident_mib(node):
    lines = pathlib.Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        for request_index in range(2):
            rows = [
                {"id": f"{request_index}-{index}", "payee": "member-1", "amount_minor": "1"} for index in range(10000)
            ]
            response = node.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, timeout=60)
            require_value(response.status == 200, f"bulk submission: {response.status}")
        run_directory = pathlib.Path(node.data_directory, "index", "runs")
        run_path = require_value(wait_until(lambda: next(run_directory.glob("*"), None), 10), "the index has a run")
        node.kill()
        with open(run_path, "r+b") as run_file:
            run_file.seek(FILE_BYTES)
            run_file.write((b"\x5a" if IS_CONTROL else b"\0") * 8)
        node.start()
        require_value(wait_until(node.is_ready, 90), "the node is ready after the restart")
        peak_mib = read_peak_resident_mib(node)
        print(f"peak resident memory: {peak_mib} MiB")
        return f"the start used {peak_mib} MiB of memory" if peak_mib > MAX_RESIDENT_MIB else None


run_reproduction(reproduce_bug)

"""Ids of the form ORDER.LEG, such as `46012.1`, are read as serial timestamps, and each costs hundreds of lookups.

`--control` has order numbers from 56000, which are not serial numbers of a date within two years.
"""

from support.client_calls import *

ROW_COUNT = 2_000
MAX_LOOKUPS_PER_ROW = 20
UNIX_EPOCH_SERIAL = 25_569
FIRST_ORDER = 56_000 if IS_CONTROL else UNIX_EPOCH_SERIAL + int(time.time()) // 86_400 - 250


def reproduce_bug():
    with create_cluster() as cluster:
        node, request_chunks = cluster.nodes[0], []
        proxy = Proxy(get_url(node))
        proxy.request_filter = request_chunks.append
        rows = "".join(f"{FIRST_ORDER + index // 4}.{index % 4 + 1},member-1,0.07\n" for index in range(ROW_COUNT))
        path, start_time = write_file(cluster, "run.csv", "id,payee,amount\n" + rows), time.monotonic()
        result = run_client(cluster, [node], "pay", "--file", path, "--dry-run", "--url", proxy.url)
        duration, data = time.monotonic() - start_time, b"".join(request_chunks)
        require_value(result.returncode == 0, f"the dry run succeeds: {result.stderr}")
        if (lookup_count := data.count(b'"payee"')) > MAX_LOOKUPS_PER_ROW * ROW_COUNT:
            return f"{ROW_COUNT} rows take {lookup_count} lookups, {len(data) >> 20} MiB and {duration:.1f} s"


run_reproduction(reproduce_bug)

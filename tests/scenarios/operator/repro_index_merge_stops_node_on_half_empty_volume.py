# fixed:
"""A member must keep paying while its index volume is well below the 90% of KupariDiskSpaceLow.

The index is on a private tmpfs of 10 MiB, or with --control of 40 MiB. The script needs `unshare -Urm`.
"""

import os
import shutil
import subprocess

from common import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        archive_directory, index_directory = (
            os.path.join(cluster.root_directory, name) for name in ("archive", "index")
        )
        os.mkdir(archive_directory)
        os.mkdir(index_directory)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={40 if IS_CONTROL else 10}m", "tmpfs", index_directory], check=True
        )
        try:
            with open(node.config_file, "a") as config_file:
                config_file.write(
                    f'\n[archive]\ndirectory = "{archive_directory}"\nindex_directory = "{index_directory}"\n'
                )
            restart_server(node, node.binary)
            used_percents = []
            for start in range(0, 360_000, 5000):
                submit_saved_payments(node, [f"invoice-{start + row}" for row in range(5000)], "member-1")
                faults = [line for line in read_errors(node, 1000) if "stopped signing" in line]
                if len(faults) > len(used_percents):
                    usage = shutil.disk_usage(index_directory)
                    used_percents.append(100 * usage.used // usage.total)
                    print_log(f"{start + 5000} payments, {used_percents[-1]}% used:", faults[-1])
                if len(used_percents) == 3:
                    break
            if used_percents and min(used_percents) < 90:
                return f"the node stopped {len(used_percents)} times, with {used_percents} percent of the index volume in use"
        finally:
            node.kill()
            subprocess.run(["umount", index_directory], check=False)


if "--in-namespace" not in sys.argv:
    if subprocess.run(["unshare", "-Urm", "true"], check=False).returncode != 0:
        print("INCONCLUSIVE: unshare -Urm is not available")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-Urm", sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(reproduce_bug)

"""No file of a backup that holds payments may be readable by other users. --control takes a full backup."""

import os
import stat

from common import *


def reproduce_bug():
    os.umask(0o022)
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        base, output = (os.path.join(cluster.root_directory, name) for name in ("base", "next"))
        require_value(
            cluster.run_command("backup", "--config", node.config_file, "--output-directory", base).returncode == 0,
            "a backup",
        )
        submit_saved_payments(node, [f"invoice-{index}" for index in range(100_000)], "member-1")
        options = [] if IS_CONTROL else ["--base", base]
        result = cluster.run_command("backup", "--config", node.config_file, "--output-directory", output, *options)
        require_value(result.returncode == 0, f"backup: {result.stderr}")
        files = [it for it in os.scandir(output) if it.name.startswith("history") and it.stat().st_size > 0]
        modes = {it.name: stat.filemode(it.stat().st_mode) for it in require_value(files, "the backup has history")}
        return f"the history has the modes {modes}" if any(it.stat().st_mode & 0o077 for it in files) else None


run_reproduction(reproduce_bug)

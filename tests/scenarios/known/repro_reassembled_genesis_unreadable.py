"""Repeating `kupari genesis assemble`, as an address change requires, keeps the files readable for the service's user.

The operator's umask is 027. With `--control`, it is 022.
"""

import stat
import subprocess
import tempfile

from support.prelude import *


def reproduce_bug():
    with tempfile.TemporaryDirectory() as directory:

        def run_command(*arguments, umask=0o022):
            command = [os.path.abspath(os.environ["KUPARI_BINARY"]), *arguments]
            result = subprocess.run(command, cwd=directory, umask=umask, capture_output=True, text=True, check=False)
            require_value(result.returncode == 0, f"{arguments}: {result.stderr}")
            return result.stdout.strip()

        def get_modes():
            paths = [pathlib.Path(directory, name) for name in ("genesis.json", "addresses.json")]
            return {path.name: stat.filemode(path.stat().st_mode) for path in paths}

        ledger_key = run_command("keys", "generate", "--key-file", "ledger.key")
        assemble_arguments = [
            "genesis",
            "assemble",
            "--network",
            "freight",
            "--ledger-key",
            ledger_key,
            "--min-bond=100",
        ]
        for index, name in enumerate(("acme", "bolt", "cargo", "dock")):
            run_command("keys", "generate", "--key-file", f"{name}.key")
            run_command(
                *("genesis", "register", "--network", "freight", "--member", name, "--key-file", f"{name}.key"),
                *("--address", f"127.0.0.1:{7100 + index}", "--deposit", "100", "--bond", "100"),
                *("--output", f"{name}.record"),
            )
            assemble_arguments.append(f"{name}.record")
        run_command(*assemble_arguments, "--output-directory", ".")
        expected_modes = get_modes()
        run_command(*assemble_arguments, "--output-directory", ".", umask=0o022 if IS_CONTROL else 0o027)
        if (modes := get_modes()) != expected_modes:
            return f"the modes have changed from {expected_modes} to {modes}"


run_reproduction(reproduce_bug)

"""Drives `kupari-byzantine script`, whose commands are in crates/kupari-byzantine/src/script/command.rs."""

import json
import os
import subprocess

from support.cluster import require_value


def start_script(*arguments):
    command = [os.environ["KUPARI_BYZANTINE_BINARY"], "script", *arguments]
    environment = {**os.environ, "KUPARI_LOG": "error"}
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)


def write_command(process, name, **parameters):
    print(json.dumps({"name": name, **parameters}), file=process.stdin, flush=True)


def execute_command(process, name, **parameters):
    write_command(process, name, **parameters)
    answer = json.loads(require_value(process.stdout.readline(), f"the Byzantine member answers {name}"))
    require_value("error" not in answer, f"{name} succeeds, got {answer}")
    return answer["result"]


def request_seal(config_file):
    """Requests a seal of the present generation of the member of `config_file`, whose nodes may be running."""
    with start_script("--ledger-only", config_file) as process:
        generation = execute_command(process, "get_account")["generation"]
        execute_command(process, "request_seal", generation=generation, wait=False)

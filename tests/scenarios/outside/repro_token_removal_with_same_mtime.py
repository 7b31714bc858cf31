"""A change of the tokens applies within 1 s.

The configuration is a symbolic link into a store whose files all have one modification time, as on NixOS.
The link is switched to a version without the token. With --control, that version has the current time.
"""

import os
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *


def deploy_config(path, version, text, modified_at):
    target, link = path.with_name(f"config-{version}.toml"), path.with_name("next.toml")
    target.write_text(text)
    os.utime(target, (modified_at, modified_at))
    link.symlink_to(target)
    link.replace(path)


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "1s"])
    node = cluster.members[0][0]
    path = pathlib.Path(node.config_file)
    text = path.read_text()
    deploy_config(path, 1, text, modified_at=1)
    with cluster:
        time.sleep(1.5)
        require_value(node.submit_payment("leg-1", "member-1", 100, wait=20).status == 201, "the token pays")
        deploy_config(path, 2, text.split("[[api.tokens]]")[0], modified_at=time.time() if IS_CONTROL else 1)
        node.send_signal(signal.SIGHUP)
        time.sleep(5)
        status = node.submit_payment("leg-2", "member-1", 100, wait=20).status
        require_value(status in (201, 202, 401), f"the request is answered, but got {status}")
        if status != 401:
            return f"a payment with the token gets {status}, 5 s after its removal and a SIGHUP"


report_verdict(reproduce_fault)

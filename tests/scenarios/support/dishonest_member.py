"""A devnet whose last member is scripted. Every other process is KUPARI_BINARY."""

import fcntl
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    Cluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)


class DishonestCluster(ByzantineCluster):
    def __init__(self, member_count, options, has_legacy_genesis=False):
        super().__init__(member_count, 1, options, has_legacy_genesis)
        self.dishonest_member = member_count - 1

    def append_batch(self, parent, **fields):
        """Has all honest members certify and apply a batch above position `parent`, and returns the new position."""
        position = self.send_command("sign_batch", batch=parent, **fields)
        for name in ("certify_batch", "send_certificate"):
            self.send_command(name, batch=position, recipients=self.honest_members)
        return position

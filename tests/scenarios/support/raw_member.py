"""Sends encoded peer messages with a member's key, through `kupari-byzantine script --raw`."""

import os
import struct
import threading

from support.byzantine_script import start_script


class RawMember:
    """A context manager. `handle_message(member, sender, message)` gets each message of a peer."""

    def __init__(self, config_file, handle_message=lambda *_: None):
        self.config_file, self.handle_message, self.received = config_file, handle_message, []

    def __enter__(self):
        self.process = start_script("--raw", self.config_file)
        threading.Thread(target=self.read_messages, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_messages(self):
        for line in self.process.stdout:
            if line.endswith("\n"):
                sender, message = line.split()
                self.received.append((int(sender), bytes.fromhex(message)))
                self.handle_message(self, *self.received[-1])

    def send_message(self, recipient, message):
        print(recipient, message.hex(), file=self.process.stdin, flush=True)


def encode_failure_log(fingerprints, start_count=0):
    """Returns the `FailureLog` of `fingerprints`, without the first `start_count`, and with a random tag."""
    checksum = sum(value * (2 * index + 1) for index, value in enumerate(fingerprints)) % 2**64
    retained = fingerprints[start_count:]
    return struct.pack(f"<QQI{len(retained)}Q", len(fingerprints), checksum, len(retained), *retained) + os.urandom(32)

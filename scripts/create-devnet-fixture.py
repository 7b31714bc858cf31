#!/usr/bin/env python3
"""Runs a small devnet with a released binary, stops it, and archives it for the upgrade test.

The archive holds the devnet, a backup of member-0, and expected.json with the answers that the
released binary gave. It needs libfaketime. fixtures/README.md has the command.
"""

import argparse
import contextlib
import http.server
import json
import os
import shutil
import subprocess
import tarfile
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

MEMBER_COUNT = 4
TIMEOUT_SECONDS = 60
# Queued payments must neither expire nor become due, whenever the test runs.
PROCESS_AFTER = "2998-01-01T00:00:00Z"
EXPIRES_AT = "2999-01-01T00:00:00Z"
# Not in Unicode normal form C.
DECOMPOSED_ID = "ma\u0308rz-1"
# The devnet runs three years in the past, so the test covers a long outage from its first day.
PAST_CLOCK_ENVIRONMENT = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME": "-3y",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}


class Devnet:
    """A devnet in `directory`, controlled by `binary`."""

    def __init__(self, binary: Path, directory: Path, output_directory: Path) -> None:
        self.binary = binary
        self.output_directory = output_directory
        self.directory = directory

    def read_manifest(self) -> Json:
        return json.loads((self.directory / "devnet.json").read_text())

    def run_command(self, arguments: str) -> None:
        command = [str(self.binary), *arguments.split(), "--directory", str(self.directory)]
        environment = os.environ | PAST_CLOCK_ENVIRONMENT
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)

    def call_api(self, member: int, path: str, body: Any = None, method: str | None = None, token: str = "") -> Json:
        entry = self.read_manifest()["members"][member]
        headers = {"Authorization": f"Bearer {token or entry['token']}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        url = entry["nodes"][0]["url"] + path
        return fetch_json(urllib.request.Request(url, data, headers, method=method))

    def fetch_accounts(self) -> list[Json]:
        return fetch_json(self.read_manifest()["ledger"]["url"] + "/v1/accounts")["data"]

    def submit_payment(self, payer: int, status: str, payment_id: str, payee: str, amount: int, **fields: Any) -> None:
        """Submits a payment, and waits until it has `status`."""
        body = {"id": payment_id, "payee": payee, "amount_minor": str(amount), **fields}
        wait_until(lambda: self.call_api(payer, "/v1/payments", body)["status"] == status)

    def settle_statement(self, number: int) -> None:
        self.run_command("settle --member 0")
        wait_until(lambda: len(self.call_api(0, "/v1/statements")["data"]) >= number)


def fetch_json(request: urllib.request.Request | str) -> Json:
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.loads(response.read() or "{}")


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(urllib.error.HTTPError):
            if condition():
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def force_snapshot(devnet: Devnet, member: int) -> None:
    """Fills the log of `member` with compressible payments until each node has a snapshot."""

    def has_snapshot(node: Json) -> bool:
        command = [str(devnet.binary), "verify", "--directory", node["data_directory"], "--json"]
        return json.loads(subprocess.check_output(command))["history_bytes"] > 0

    row = {"payee": "member-2", "amount_minor": "1", "metadata": {"padding": "x" * 1000}}
    row_count = 0
    while not all(map(has_snapshot, devnet.read_manifest()["members"][member]["nodes"])):
        rows = [{"id": f"filler-{row_count + index}", **row} for index in range(400)]
        devnet.call_api(member, "/v1/payments/bulk?wait=30s", rows)
        row_count += len(rows)


def create_settled_history(devnet: Devnet) -> None:
    texts = {"reference": "März", "memo": "cold", "invoice": "INV-1", "shipment": "S-7", "leg": "2"}
    for payer in range(MEMBER_COUNT):
        payee = f"member-{(payer + 1) % MEMBER_COUNT}"
        devnet.submit_payment(payer, "saved", "settled", payee, 1_000 * (payer + 1), **texts)
    devnet.submit_payment(0, "saved", DECOMPOSED_ID, "member-1", 17)
    devnet.submit_payment(0, "saved", "withdrawal", "ledger", 250)
    devnet.settle_statement(1)
    devnet.run_command("deposit --member 1 --amount 500.00 --id deposit-1")
    devnet.call_api(0, "/v1/balance/alert", {"low_below_minor": "2000000"}, "PUT")
    for member in (0, 1):
        create_queue(devnet, member, "snapshot")
        force_snapshot(devnet, member)
    devnet.settle_statement(2)


def create_queue(devnet: Devnet, payer: int, prefix: str) -> None:
    def submit_payment(status: str, name: str, amount: int, **fields: str) -> None:
        fields["expires_at"] = fields.get("expires_at", EXPIRES_AT)
        devnet.submit_payment(payer, status, f"{prefix}-{name}", "member-2", amount, **fields)

    submit_payment("queued", "scheduled", 40, process_after=PROCESS_AFTER, priority="high")
    submit_payment("queued", "unfunded", 5_000_000, priority="low")
    submit_payment("refused", "refused", 5_000_000, on_insufficient_funds="refuse")
    submit_payment("expired", "expired", 5_000_000, expires_at="2001-01-01T00:00:00Z")
    submit_payment("queued", "cancelled", 5_000_000)
    devnet.call_api(payer, f"/v1/payments/{prefix}-cancelled/cancel", method="POST")


def index_without_filler(items: list[Json]) -> dict[int, Json]:
    """Returns `items` by index, with only every 500th of the payments that forced a snapshot."""
    return {index: item for index, item in enumerate(items) if index % 500 == 0 or "filler-" not in str(item.get("id"))}


def record_member(devnet: Devnet, member: int) -> Json:
    """Returns the answers of `member` that a later version must still give."""
    events: list[Json] = []
    cursor = ""
    while (page := devnet.call_api(member, f"/v1/events?limit=10000&after={cursor}"))["data"]:
        events += page["data"]
        cursor = page["next_cursor"]
    search = "/v1/payments?order=oldest&limit=1"
    search_cursor = urllib.parse.quote(devnet.call_api(member, search)["next_cursor"])
    sequence = devnet.call_api(member, "/v1/payments/settled")["sequence"]
    statements = [devnet.call_api(member, f"/v1/statements/{number}") for number in (1, 2)]
    return {
        "events": index_without_filler(events),
        "balance": devnet.call_api(member, "/v1/balance"),
        "queued": [
            devnet.call_api(member, f"/v1/payments/{row['id']}")
            for row in devnet.call_api(member, "/v1/payments?status=queued")["data"]
        ],
        "statements": [
            {**statement, "entries": index_without_filler(statement["entries"])} for statement in statements
        ],
        "receipt": devnet.call_api(member, f"/v1/receipts/member-{member}/{sequence}"),
        "search_path": f"{search}&cursor={search_cursor}",
        "search_rows": devnet.call_api(member, f"{search}&cursor={search_cursor}")["data"],
    }


def populate_devnet(devnet: Devnet) -> Json:
    """Brings the devnet to its final state, and returns the contents of expected.json."""
    create_settled_history(devnet)
    config_file = devnet.read_manifest()["members"][0]["nodes"][0]["config_file"]
    backup = ["--config", config_file, "--output-directory", str(devnet.directory / "backup")]
    subprocess.run([str(devnet.binary), "backup", *backup], check=True)
    devnet.run_command("close --member 3 --yes")
    for member in (0, 1):
        create_queue(devnet, member, "log")
        devnet.submit_payment(member, "saved", "unsettled", "member-2", 700)
    # Lets the last certificate reach every feed.
    time.sleep(1)
    members = [record_member(devnet, member) for member in range(MEMBER_COUNT)]
    # Without a quorum, these two batches stay pending.
    devnet.run_command("devnet kill --node 2 --node 3")
    for member in (0, 1):
        devnet.submit_payment(member, "pending", "pending", "member-2", 90)
    return {"members": members, "accounts": devnet.fetch_accounts()}


def create_controls(devnet: Devnet, member: int, prefix: str) -> str:
    """Leaves `member` with a hold, a payment that waits for an approval, a partial refund and a revoked token.
    Returns the token with limits that has submitted the payment."""
    rules = {"permissions": ["read", "pay"], "max_daily_minor": "1000", "approval_above_minor": "500"}
    token = devnet.call_api(member, "/v1/tokens", {"name": f"{prefix}-erp", **rules})["token"]
    devnet.call_api(member, "/v1/tokens", {"name": f"{prefix}-revoked", **rules})
    devnet.call_api(member, f"/v1/tokens/{prefix}-revoked", method="DELETE")
    body = {"id": f"{prefix}-unapproved", "payee": "member-2", "amount_minor": "600", "expires_at": EXPIRES_AT}
    devnet.call_api(member, "/v1/payments", body, token=token)
    devnet.submit_payment(member, "queued", f"{prefix}-hold", "member-2", 300, hold=True, expires_at=EXPIRES_AT)
    devnet.submit_payment(2, "saved", f"{prefix}-original-{member}", f"member-{member}", 100)
    sequence = devnet.call_api(2, f"/v1/payments/{prefix}-original-{member}")["sequence"]
    refund_of = {"payer": "member-2", "sequence": sequence}
    devnet.submit_payment(member, "saved", f"{prefix}-refund", "member-2", 60, refund_of=refund_of)
    return token


def export_receipts(devnet: Devnet, payment_id: str) -> list[Json]:
    """Pays and settles, and returns the payment's receipt without and with its settlement."""
    devnet.submit_payment(0, "saved", payment_id, "member-1", 11, memo="März")
    devnet.submit_payment(0, "saved", f"{payment_id}-later", "member-1", 12)
    devnet.run_command("settle --member 0")
    wait_until(lambda: devnet.call_api(0, f"/v1/payments/{payment_id}-later")["status"] == "settled")
    path = f"/v1/receipts/member-0/{devnet.call_api(0, f'/v1/payments/{payment_id}')['sequence']}"
    return [devnet.call_api(0, path), devnet.call_api(0, path + "?settled=true")]


def start_handover(devnet: Devnet) -> None:
    """Has member-3 leave. A quorum becomes ready, but member-2 is paused before it can report."""

    def is_joint() -> bool:
        command = [str(devnet.binary), "member", "status", "--member", "0", "--directory", str(devnet.directory)]
        return "report" in subprocess.check_output(command, text=True)

    devnet.run_command("devnet pause --node 3 --node 4")
    devnet.run_command("member leave --member 3 --yes")
    time.sleep(2)
    devnet.run_command("devnet pause --node 2")
    devnet.run_command("devnet resume --node 4")
    wait_until(is_joint)


def create_credential(devnet: Devnet) -> str:
    """Has the released binary sign the ledger's challenge with the key of member-0, and returns its header."""
    manifest = devnet.read_manifest()
    credentials: list[str] = []
    try:
        urllib.request.urlopen(manifest["ledger"]["url"] + "/v1/updates", bytes(34), TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        challenge = error.headers["WWW-Authenticate"]

    class ChallengeHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            credentials.extend(self.headers.get_all("Authorization", []))
            self.send_response(400 if credentials else 401)
            self.send_header("WWW-Authenticate", challenge)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_POST = do_GET

    with http.server.HTTPServer(("127.0.0.1", 0), ChallengeHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config_file = Path(manifest["members"][0]["nodes"][0]["config_file"])
        text = config_file.read_text().replace(manifest["ledger"]["url"], f"http://127.0.0.1:{server.server_port}")
        (copy := config_file.with_name("challenge.toml")).write_text(text)
        with subprocess.Popen([devnet.binary, "deposit", "--config", copy, "--amount", "1"]) as process:
            try:
                wait_until(lambda: bool(credentials))
            finally:
                process.kill()
        copy.unlink()
        server.shutdown()
    return credentials[0]


def write_ledger_answers(devnet: Devnet, directory: Path) -> None:
    url, headers = devnet.read_manifest()["ledger"]["url"], {"Authorization": create_credential(devnet)}

    def fetch_bytes(path: str, body: bytes | None = None) -> bytes:
        with urllib.request.urlopen(urllib.request.Request(url + path, body, headers), None, TIMEOUT_SECONDS) as response:
            return response.read()

    # An UpdateQuery after genesis, whose head indexes are 0. Besides five members, one id is that of the ledger.
    query_prefix, head_indexes, time_ms = bytes(25), b"\x01\x06\0\0\0" + bytes(6 * 8), bytes(8)
    checkpoint_height = fetch_json(url + "/v1/accounts")["checkpoint_height"]
    answers = {
        "Block": fetch_bytes(f"/v1/blocks/{checkpoint_height}"),
        "HeightAnswer": fetch_bytes("/v1/height?nonce=7"),
        "LedgerView": fetch_bytes("/v1/view"),
        "OwnerStatus": fetch_bytes("/v1/owner?account=1"),
        "SettledHead": fetch_bytes("/v1/settled-head?payer=0&sequence=2"),
        "SettlementList": fetch_bytes("/v1/settlements?member=0&last=100&limit=10"),
        "TimeAnswer": fetch_bytes("/v1/time?nonce=7"),
        "UpdateAnswer": fetch_bytes("/v1/updates", query_prefix + head_indexes + time_ms),
        "UpdateAnswer.without-heads": fetch_bytes("/v1/updates", query_prefix + b"\0" + time_ms),
    }
    directory.mkdir(exist_ok=True)
    for name, answer in answers.items():
        (directory / f"{name}.bin").write_bytes(answer)
    shutil.copyfile(devnet.directory / "genesis.json", directory / "genesis.json")


def change_membership(devnet: Devnet) -> Json:
    """Uses the controls before and after a snapshot, admits a member, replaces a key, and stops in a handover."""
    receipts = export_receipts(devnet, "founders")
    tokens = {f"snapshot-{member}": create_controls(devnet, member, "snapshot") for member in (0, 1)}
    devnet.run_command("devnet add-member")
    devnet.run_command("devnet rotate-keys --member 1")
    devnet.submit_payment(4, "saved", "admitted", "member-0", 13)
    for member in (0, 1):
        force_snapshot(devnet, member)
    tokens |= {f"log-{member}": create_controls(devnet, member, "log") for member in (0, 1)}
    receipts += export_receipts(devnet, "changed")
    config_file = devnet.read_manifest()["members"][1]["nodes"][0]["config_file"]
    backup = ["--config", config_file, "--output-directory", str(devnet.directory / "backup")]
    subprocess.run([str(devnet.binary), "backup", *backup], check=True)
    start_handover(devnet)
    members = {}
    for member in (0, 1, 4):
        events: list[Json] = []
        cursor = ""
        while (page := devnet.call_api(member, f"/v1/events?limit=10000&after={cursor}"))["data"]:
            events, cursor = events + page["data"], page["next_cursor"]
        members[member] = {"events": index_without_filler(events), "cursor": cursor}
    for member in (0, 1):
        devnet.submit_payment(member, "pending", "pending", "member-2", 90)
    write_ledger_answers(devnet, devnet.output_directory / "ledger")
    statement = devnet.call_api(1, "/v1/statements/2")
    statement["entries"] = index_without_filler(statement["entries"])
    return {"members": members, "tokens": tokens, "receipts": receipts, "statement": statement}


def lock_batches(devnet: Devnet) -> Json:
    """Leaves two members with a signed batch that both have locked. Its payees are not in increasing order."""
    for payer in (0, 1):
        devnet.submit_payment(payer, "saved", "first", "member-2", 1)
    devnet.run_command("devnet kill --node 2 --node 3")
    rows = [{"id": f"locked-{index}", "payee": f"member-{3 - index % 2}", "amount_minor": "90"} for index in range(4)]
    payments = []
    for payer in (0, 1):
        devnet.call_api(payer, "/v1/payments/bulk?wait=2s", rows)
        payments.append([devnet.call_api(payer, f"/v1/payments/{row['id']}") for row in rows])
    if any(payment["status"] != "pending" for batch in payments for payment in batch):
        raise RuntimeError("the payments are not in one batch; run the script again")
    return {"payments": payments}


def split_locks(devnet: Devnet) -> Json:
    """Leaves member-1 unable to pay: member-2 has locked a payment that member-1 forgot, member-0
    has locked a skip, and member-3 has learned of both in a recovery, and endorses neither."""

    def partition_for(seconds: int, sides: str) -> None:
        devnet.run_command("devnet partition " + " ".join(f"--side {side}" for side in sides.split()))
        time.sleep(seconds)

    partition_for(1, "1,2 0,3")
    devnet.submit_payment(1, "pending", "forgotten", "member-2", 900_000)
    time.sleep(3)
    devnet.run_command("devnet wipe --node 1")
    partition_for(0, "1,3 0 2")
    devnet.run_command("devnet restart --node 1 --wait 5s")
    devnet.run_command("devnet kill --node 3")
    partition_for(8, "0,1 2 3")
    partition_for(0, "0,2,3 1")
    devnet.run_command("devnet restart --node 3")
    devnet.run_command("devnet heal")
    time.sleep(15)
    if devnet.call_api(1, "/v1/status")["ready"]:
        raise RuntimeError("the locks have not split; run the script again")
    return {"accounts": devnet.fetch_accounts()}


def freeze_funds(devnet: Devnet) -> Json:
    """Closes an account whose locks have split, so that the ledger reserves most of its funds."""
    split_locks(devnet)
    devnet.run_command("close --member 1 --yes")
    wait_until(lambda: devnet.fetch_accounts()[1]["status"] == "closed")
    return {"accounts": devnet.fetch_accounts()}


def restore_ledger(devnet: Devnet, members: list[int]) -> None:
    """Erases the ledger's disk, and restores it from the nodes of `members`. Everything else stays down."""
    devnet.run_command("devnet down")
    devnet.run_command(f"devnet restart --wait 1s --node {' '.join(map(str, members))}")
    ledger = devnet.read_manifest()["ledger"]
    shutil.rmtree(ledger["data_directory"])
    command = [str(devnet.binary), "ledger", "restore", "--config", ledger["config_file"], "--members=2"]
    subprocess.run(command, env=os.environ | PAST_CLOCK_ENVIRONMENT, check=True, timeout=TIMEOUT_SECONDS)


def run_ledger_until(devnet: Devnet, condition: Callable[[], bool]) -> None:
    """Runs the ledger without starting the stopped nodes, as `devnet up` would."""
    command = [str(devnet.binary), "ledger", "run", "--config", devnet.read_manifest()["ledger"]["config_file"]]
    with subprocess.Popen(command, env=os.environ | PAST_CLOCK_ENVIRONMENT) as process:
        try:
            wait_until(condition)
        finally:
            process.kill()


def list_events(devnet: Devnet, member: int) -> list[Json]:
    return devnet.call_api(member, "/v1/events?limit=1000")["data"]


def discard_fork(devnet: Devnet) -> Json:
    """Restores the ledger without the blocks in which only member-0 saw a settlement and its own release."""
    devnet.submit_payment(0, "saved", "settled", "member-1", 1_000)
    devnet.settle_statement(1)
    devnet.submit_payment(0, "saved", "resettled", "member-2", 200)
    devnet.run_command("devnet kill --node 1 --node 2 --node 3")
    devnet.run_command("deposit --member 0 --amount 500.00 --id deposit-1")
    devnet.run_command("close --member 0 --yes")
    wait_until(lambda: any(event["type"] == "account.released" for event in list_events(devnet, 0)))
    restore_ledger(devnet, [1, 2, 3])
    run_ledger_until(devnet, lambda: len(devnet.call_api(1, "/v1/statements")["data"]) >= 2)
    # The second restore takes the late view, and merges its fork.
    restore_ledger(devnet, [0, 1, 2, 3])
    devnet.run_command("devnet up")
    wait_until(lambda: [event["type"] for event in list_events(devnet, 0)].count("account.released") == 2)
    return {"accounts": devnet.fetch_accounts(), "events": dict(enumerate(list_events(devnet, 0)))}


def interrupt_restore(devnet: Devnet) -> Json:
    """Leaves the ledger without its cut, and two nodes with a view that limits a repeated seal."""
    expected = discard_fork(devnet)
    restore_ledger(devnet, [0, 1])
    height = devnet.call_api(1, "/v1/status")["node"]["ledger_height"]
    run_ledger_until(devnet, lambda: devnet.call_api(1, "/v1/status")["node"]["ledger_height"] > height + 20)
    restore_ledger(devnet, [0, 1])
    return expected


# The function that brings the devnet to its final state, and further options of `devnet up`.
SCENARIOS: dict[str, tuple[Callable[[Devnet], Json], str]] = {
    "devnet": (populate_devnet, ""),
    "membership": (change_membership, ""),
    "locked-batches": (lock_batches, "--replicas 1"),
    "split-locks": (split_locks, "--replicas 1"),
    "frozen-funds": (freeze_funds, "--replicas 1 --closing-window 40s --challenge-window 2s"),
    "discarded-fork": (discard_fork, "--replicas 1 --closing-window 40s"),
    "unfinished-restore": (interrupt_restore, "--replicas 1 --closing-window 40s"),
}


def select_file(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", 0
    return None if entry.name.endswith("server.log") else entry


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the released kupari binary")
    parser.add_argument("output_file", type=Path, help=f"NAME.tar.xz, for one of {list(SCENARIOS)}")
    arguments = parser.parse_args()
    populate, extra_options = SCENARIOS[arguments.output_file.name.removesuffix(".tar.xz")]
    with tempfile.TemporaryDirectory(prefix="kupari-fixture-") as directory:
        devnet = Devnet(arguments.binary.resolve(), Path(directory), arguments.output_file.parent)
        options = "--deposit 1000000 --block-interval 250ms --settlement-interval 1000h"
        try:
            devnet.run_command(f"devnet up --members {MEMBER_COUNT} {options} {extra_options}")
            expected = populate(devnet)
        finally:
            devnet.run_command("devnet down")
        (devnet.directory / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(arguments.output_file, "w:xz") as archive:
            archive.add(directory, ".", filter=select_file)


if __name__ == "__main__":
    main()

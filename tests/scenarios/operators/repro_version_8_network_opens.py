"""A network that the release of format version 8 has stopped in a handover keeps all its data, and activates version 9.

scripts/create-devnet-fixture.py wrote it. The admitted member's addresses are on its ledger, so the network keeps its
ports, in a network namespace of its own.
"""

import json
import tarfile
import tempfile

from support.cluster import LedgerServer
from support.devnet import BINARY, Client, Devnet, run_cli
from support.outside import enter_private_namespaces
from support.prelude import *

ARCHIVE = pathlib.Path(os.environ["KUPARI_SOURCE"], "fixtures", "version-8", "membership.tar.xz")
PREFIXES = ("snapshot", "log")


def run_successfully(*arguments):
    result = run_cli(*arguments)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout


def extract_devnet(directory):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(directory, filter="tar")
    devnet = Devnet(str(directory))
    origin = os.path.dirname(devnet.read_manifest()["genesis_file"])
    for path in [directory / "devnet.json", *directory.rglob("config.toml")]:
        path.write_text(path.read_text().replace(origin, str(directory)))
    for member in devnet.read_manifest()["members"]:
        for node in member["nodes"]:
            run_successfully("node", "confirm-move", "--config", node["config_file"])
    return devnet


def call_api(client, method, path, body=None):
    """Repeats the call until it has a final answer, and returns its status and body."""
    responses = []
    wait_until(lambda: responses.append(client.send_request(method, path, body)) or responses[-1][0] not in (0, 503), 60)
    return responses[-1]


def assert_contains(actual, expected, path):
    """A later release may add fields. An expected object may stand for some elements of an array, by index."""
    if not isinstance(expected, dict):
        assert actual == expected, (path, actual, expected)
        return
    for key, value in expected.items():
        assert_contains(actual[int(key) if isinstance(actual, list) else key], value, f"{path}.{key}")


def read_events(client, cursor=""):
    events = []
    while (page := call_api(client, "GET", f"/v1/events?limit=10000&after={cursor}")[1])["data"]:
        events, cursor = events + page["data"], page["next_cursor"]
    return events


def check_answers(devnet, expected):
    for member, answers in expected["members"].items():
        for replica in (0, 1):
            client = devnet.create_client(int(member), replica)
            assert_contains(read_events(client), answers["events"], f"events of {member}.{replica}")
            assert all(event["type"] != "member.rolled_back" for event in read_events(client, answers["cursor"]))
    assert_contains(call_api(devnet.create_client(1), "GET", "/v1/statements/2")[1], expected["statement"], "statement")
    receipt_file = pathlib.Path(devnet.directory, "receipt.json")
    for receipt in expected["receipts"]:
        receipt_file.write_text(json.dumps(receipt))
        run_successfully("receipt", "verify", receipt_file, "--genesis", devnet.read_manifest()["genesis_file"])


def wait_until_paid(client, payment_id):
    get_payment = lambda: call_api(client, "GET", f"/v1/payments/{payment_id}")[1]
    assert wait_until(lambda: get_payment().get("status") in PAID_STATUSES, 60), get_payment()


def check_controls(devnet, member, prefix, token):
    client, payment = devnet.create_client(member), {"id": f"{prefix}-excess", "payee": "member-2", "amount_minor": "41"}
    names = [entry["name"] for entry in call_api(client, "GET", "/v1/tokens")[1]["data"]]
    assert f"{prefix}-erp" in names and f"{prefix}-revoked" not in names, names
    limited = Client(devnet.get_node(member)["url"], token)
    assert call_api(limited, "POST", "/v1/payments", {**payment, "amount_minor": "1001"})[1]["code"] == "limit_exceeded"
    refund_of = call_api(client, "GET", f"/v1/payments/{prefix}-refund")[1]["refund_of"]
    assert call_api(client, "POST", "/v1/payments", {**payment, "refund_of": refund_of})[1]["code"] == "refund_exceeded"
    for name, waiting_on, action in [("hold", "release", "release"), ("unapproved", "approval", "approve")]:
        assert call_api(client, "GET", f"/v1/payments/{prefix}-{name}")[1]["waiting_on"] == waiting_on
        call_api(client, "POST", f"/v1/payments/{prefix}-{name}/{action}")
        wait_until_paid(client, f"{prefix}-{name}")


def reproduce_bug():
    enter_private_namespaces()
    with tempfile.TemporaryDirectory() as directory:
        devnet = extract_devnet(pathlib.Path(directory).resolve())
        expected = json.loads(pathlib.Path(directory, "expected.json").read_text())
        histories = {path: path.read_bytes() for path in pathlib.Path(directory).glob("member-*/*/data/history")}
        run_successfully("verify", "--directory", pathlib.Path(directory, "backup"))
        manifest = devnet.read_manifest()
        ledger = LedgerServer(BINARY, manifest)
        servers = [ledger] + [Server(BINARY, node, it["index"]) for it in manifest["members"] for node in it["nodes"]]
        try:
            for server in servers:
                server.start()
            for member in (0, 1):
                wait_until_paid(devnet.create_client(member), "pending")
            check_answers(devnet, expected)
            get_status = lambda: call_api(devnet.create_client(0), "GET", "/v1/status")[1]
            assert wait_until(lambda: get_status()["member_count"] == 4, 60), "the handover has not finished"
            assert wait_until(lambda: get_status()["node"]["format_version"] == 9, 60), "version 9 is not active"
            for server in servers:
                server.kill()
            for server in servers:
                server.start()
            for member in (0, 1):
                for prefix in PREFIXES:
                    check_controls(devnet, member, prefix, expected["tokens"][f"{prefix}-{member}"])
            check_answers(devnet, expected)
        finally:
            for server in [*servers, ledger.mirror]:
                server.kill()
        assert len(histories) > 10
        # A start cuts the file back to the snapshot, and a node buffers what it has replayed since.
        pairs = {path: sorted([history, path.read_bytes()], key=len) for path, history in histories.items()}
        changed = [str(path) for path, (shorter, longer) in pairs.items() if not longer.startswith(shorter)]
        return f"these histories have changed: {changed}" if changed else None


run_reproduction(reproduce_bug)

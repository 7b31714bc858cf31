"""Reads a temporary devnet with a generated API client, and its camt.053 with a real importer.

Usage: python3 scripts/check_clients.py KUPARI_EXECUTABLE
Requires `pip install openapi-python-client ofxstatement-iso20022`, with their programs on PATH.
"""

import importlib
import json
import subprocess
import sys
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

from ofxstatement.plugins.iso20022 import Iso20022Parser

TIMEOUT_SECONDS = 60
EXPECTED_TYPES = {"payment.saved", "account.deposited", "statement.created"}
REFERENCE = "RF712348231"


def run_kupari(directory: Path, command: str) -> None:
    arguments = [sys.argv[1], *command.split(), "--directory", str(directory / "net")]
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def check_generated_client(directory: Path) -> int:
    """Pays, settles and reads the feed. Returns the number of the payment's statement."""
    member = json.loads((directory / "net/devnet.json").read_text())["members"][0]
    url = member["nodes"][0]["url"]
    # The generator does not know that the type of /metrics is text.
    config = {"content_type_overrides": {"application/openmetrics-text": "text/plain"}}
    (directory / "config.json").write_text(json.dumps(config))
    options = f"--url {url}/openapi.json --config config.json --meta none --output-path generated --fail-on-warning"
    subprocess.run(["openapi-python-client", "generate", *options.split()], check=True, cwd=directory)
    sys.path.append(str(directory))
    client = importlib.import_module("generated").AuthenticatedClient(url, token=member["token"])
    models = importlib.import_module("generated.models")

    def call_api(operation: str, **parameters: Any) -> Any:
        return importlib.import_module(f"generated.api.{operation}").sync(client=client, **parameters)

    # The id is too long for EndToEndId, and must not displace the reference in an importer.
    payment = models.NewPayment(id="x" * 40, payee="member-1", amount_minor="1250", reference=REFERENCE)
    call_api("payments.submit_payment", body=payment, wait="60s")
    checks = call_api("payments.check_payments", body=models.BulkRequest(payments=[payment]))
    assert checks.data[0].existing.id == payment.id, checks
    run_kupari(directory, "deposit --member 0 --amount 7")
    call_api("account.request_settlement")

    events: dict[str, Any] = {}
    cursor, deadline = "", time.monotonic() + TIMEOUT_SECONDS
    while not (
        EXPECTED_TYPES <= events.keys() and (number := call_api("payments.get_payment", id=payment.id).statement)
    ):
        assert time.monotonic() < deadline, f"nothing settled; the feed has {list(events)}"
        page = call_api("events.get_events", after=cursor, wait="1s")
        events |= {str(event.type_): event for event in page.data}
        cursor = page.next_cursor
    assert isinstance(events["payment.saved"], models.PaymentSavedEvent), events
    assert events["payment.saved"].data.reference == REFERENCE, events
    assert events["payment.saved"].data.total_minor == "1250", events

    # A later version adds a type, which must not make the generated client reject the page.
    known_events = [event.to_dict() for event in events.values()]
    later_event = known_events[0] | {"type": "invoice.disputed", "data": {"invoice": "88"}}
    page = models.EventPage.from_dict({"data": [later_event, *known_events], "next_cursor": cursor})
    assert [type(event) for event in page.data] == [models.UnknownEvent, *map(type, events.values())], page
    return number


def check_importer(directory: Path, number: int) -> None:
    path = directory / "statement.xml"
    run_kupari(directory, f"statement {number} --member 0 --format camt053 --output-file {path}")
    statement = Iso20022Parser(str(path), iban="member-0").parse()
    for line in statement.lines:
        line.assert_valid()
    amounts = [line.amount for line in statement.lines if line.amount is not None]
    assert statement.start_balance is not None and len(amounts) == len(statement.lines)
    assert statement.start_balance + sum(amounts) == statement.end_balance
    lines = [(line.amount, line.memo, line.check_no) for line in statement.lines]
    assert (Decimal("-12.50"), REFERENCE, REFERENCE) in lines, lines


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            run_kupari(directory, "devnet up --members 4 --replicas 1 --block-interval 250ms")
            check_importer(directory, check_generated_client(directory))
        finally:
            run_kupari(directory, "devnet down")


if __name__ == "__main__":
    main()

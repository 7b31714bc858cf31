"""Starts a devnet, and runs payment files and statement exports against its member 0."""

import contextlib
import json
import os
import pathlib
import pty
import select
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
import uuid

BINARY = os.environ.get("KUPARI_BINARY", "target/release/kupari")
IS_CONTROL = "--control" in sys.argv
FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"


class MissedPreconditionError(Exception):
    """The set-up has missed its time window, so the run has tested nothing."""


class Devnet:
    def __init__(self, root_directory):
        self.root_directory = root_directory
        self.manifest = json.loads((root_directory / "net/devnet.json").read_text())

    def build_environment(self, member=0, **variables):
        entry = self.manifest["members"][member]
        return {
            **os.environ,
            "KUPARI_URL": ",".join(node["url"] for node in entry["nodes"]),
            "KUPARI_TOKEN": entry["token"],
            "XDG_CONFIG_HOME": str(self.root_directory / "config"),
            "TZ": "UTC",
            **variables,
        }

    def run_command(self, *arguments, member=0, is_success_required=True, **variables):
        result = subprocess.run(
            [BINARY, *map(str, arguments)],
            check=False,
            env=self.build_environment(member, **variables),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert result.returncode == 0 or not is_success_required, result.stderr
        return result

    def call_api(self, path, body=None, member=0):
        """Returns the JSON response, or None for status 404."""
        entry = self.manifest["members"][member]
        headers = {"Authorization": "Bearer " + entry["token"], "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(entry["nodes"][0]["url"] + path, data, headers)
        try:
            with urllib.request.urlopen(request, timeout=60) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            if error.code == 404:
                return None
            raise

    def find_payment(self, payment_id):
        return self.call_api("/v1/payments/" + urllib.parse.quote(payment_id, safe=""))

    def get_saved_balance(self):
        return int(self.call_api("/v1/balance")["saved_minor"])

    def write_file(self, text, extension):
        path = self.root_directory / f"{uuid.uuid4().hex[:8]}.{extension}"
        path.write_text(text, encoding="utf-8")
        return path

    def pay_file(self, text, *options, profile=None, **variables):
        """Runs `kupari pay --file --yes`. The result's `paid_minor` is the decrease of the saved balance."""
        path = self.write_file(text, "xml" if text.startswith("<") else "csv")
        if profile:
            options = (*options, "--profile", self.write_file(profile, "toml"))
        balance = self.get_saved_balance()
        result = self.run_command("pay", "--file", path, "--yes", *options, is_success_required=False, **variables)
        assert result.returncode in (0, 1), result.stderr
        result.paid_minor = balance - self.get_saved_balance()
        return result

    def pay_valid_file(self, text, *options, **keywords):
        result = self.pay_file(text, *options, **keywords)
        assert result.returncode == 0 and result.paid_minor > 0, f"the setup file was not paid: {result.stderr}"
        return result

    def pay_on_terminal(self, text, answer_question):
        return self.run_on_terminal(["pay", "--file", self.write_file(text, "csv")], answer_question)

    def run_on_terminal(self, arguments, answer_question):
        """Runs `kupari` with `arguments` on a terminal, and returns its output.

        `answer_question(output)` returns the answer whenever the output ends like a question.
        """
        controller, terminal = pty.openpty()
        streams = {"stdin": terminal, "stdout": terminal, "stderr": terminal}
        process = subprocess.Popen([BINARY, *arguments], env=self.build_environment(), **streams)
        output, answered_length, deadline = "", 0, time.monotonic() + 60
        try:
            while True:
                assert time.monotonic() < deadline, output
                has_exited = process.poll() is not None
                if select.select([controller], [], [], 0.3)[0]:
                    output += os.read(controller, 65536).decode(errors="replace")
                elif has_exited:
                    return output
                elif len(output) > answered_length and output.endswith((": ", "] ")):
                    answered_length = len(output)
                    os.write(controller, answer_question(output).encode() + b"\n")
        finally:
            process.kill()
            os.close(controller)
            os.close(terminal)

    def top_up(self, amount):
        self.run_command(
            *("ledger", "credit", "--genesis", self.manifest["genesis_file"], "--member", "member-0"),
            *("--key-file", self.root_directory / "net/ledger/ledger.key"),
            *("--amount", amount, "--ledger-url", self.manifest["ledger"]["url"]),
        )
        balance, deadline = self.get_saved_balance(), time.monotonic() + 30
        self.run_command("top-up", "--amount", amount)
        while self.get_saved_balance() == balance:
            assert time.monotonic() < deadline, f"the balance lacks the deposit of {amount} after 30 s"
            time.sleep(0.05)

    def settle_payments(self):
        """Returns the first statement that contains everything that member 0 has saved."""
        balance = self.get_saved_balance()
        self.run_command("settle")
        for _ in range(300):
            statements = self.call_api("/v1/statements?limit=1")["data"]
            if statements and int(statements[0]["closing_minor"]) == balance:
                return statements[0]
            time.sleep(0.2)
        raise TimeoutError(f"no statement closed at {balance} within 60 s")


@contextlib.contextmanager
def start_devnet():
    root_directory = pathlib.Path(tempfile.mkdtemp(prefix="kupari-files-"))
    location = ["--directory", root_directory / "net"]
    try:
        options = ["--members", "4", "--block-interval", "1s", "--deposit", "100000000"]
        subprocess.run([BINARY, "devnet", "up", *location, *options], check=True, capture_output=True, timeout=120)
        yield Devnet(root_directory)
    finally:
        subprocess.run([BINARY, "devnet", "down", *location], check=False, capture_output=True, timeout=120)
        shutil.rmtree(root_directory, ignore_errors=True)


def build_clock_variables(start_time):
    """Returns the environment that starts one command's wall clock at `start_time`, such as 2027-01-10 09:00:00."""
    assert os.path.exists(FAKETIME_LIBRARY), "libfaketime is missing: apt-get install faketime"
    return {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME": "@" + start_time, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def create_id():
    return "P" + uuid.uuid4().hex[:10]


def build_pain_file(*transactions):
    """Each transaction is an amount for member-1 and the content of its RmtInf."""
    elements = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>{create_id()}</EndToEndId></PmtId>"
        f'<Amt><InstdAmt Ccy="EUR">{amount}</InstdAmt></Amt><Cdtr><Nm>member-1</Nm></Cdtr>'
        f"<RmtInf>{remittance}</RmtInf></CdtTrfTxInf>\n"
        for amount, remittance in transactions
    )
    return (
        '<?xml version="1.0" encoding="UTF-8"?>\n'
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.03"><CstmrCdtTrfInitn>\n'
        f"<GrpHdr><MsgId>{create_id()}</MsgId><CreDtTm>2026-01-05T09:00:00</CreDtTm>"
        f"<NbOfTxs>{len(transactions)}</NbOfTxs></GrpHdr>\n"
        "<PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt>2026-01-05</ReqdExctnDt>"
        f"<Dbtr><Nm>member-0</Nm></Dbtr>\n{elements}</PmtInf></CstmrCdtTrfInitn></Document>\n"
    )


def run_check(list_failures):
    """Exits with 1 if `list_failures(devnet)` returns any, with 0 if it returns none, and with 2 if it raises."""
    try:
        with start_devnet() as devnet:
            failures = list(list_failures(devnet))
    except MissedPreconditionError as error:
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    except BaseException:
        traceback.print_exc()
        print("NO VERDICT")
        sys.exit(2)
    for failure in failures:
        print(failure)
    print(f"BUG: {len(failures)} checks failed" if failures else "OK: the promise holds")
    sys.exit(1 if failures else 0)

# fixed:
# fixed: --replaced-key
"""Anyone can submit proof of a conflict, and the cheater's bond is slashed (`kupari challenge --evidence --genesis`).

An admitted firm shows member-0 a double spend while the ledger is down. member-0 stops and exports the evidence. An outsider submits it
with the genesis file, beside which is the signed roster. With --replaced-key, the cheater is a founder that has replaced its node key.
With --control, it is a founder with its first key. Needs KUPARI_BYZANTINE_BINARY, which plays the cheater on a devnet.
"""

from support.founded_network import *

IS_KEY_REPLACED = "--replaced-key" in sys.argv and not IS_CONTROL


def run_kupari(*arguments):
    command = [os.environ["KUPARI_BINARY"], *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)


def require_kupari(*arguments):
    result = run_kupari(*arguments)
    require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr.strip()}")
    return result.stdout


def execute_script_command(process, name, **parameters):
    print(json.dumps({"name": name, **parameters}), file=process.stdin, flush=True)
    answer = json.loads(require_value(process.stdout.readline(), f"the scripted member answers {name}"))
    require_value("error" not in answer, f"{name} succeeds, got {answer}")
    return answer["result"]


def submit_evidence(directory):
    def run_devnet_command(name, *options):
        require_kupari("devnet", name, "--directory", directory, *options)

    run_devnet_command("up", "--members", 4, "--replicas", 1, "--block-interval", "500ms", "--deposit", DEPOSIT)
    run_devnet_command(*(["rotate-keys", "--member", 3] if IS_KEY_REPLACED else ["add-member"]))
    manifest, cheater = json.loads((directory / "devnet.json").read_text()), 3 if IS_CONTROL or IS_KEY_REPLACED else 4
    witness_config, cheater_config = [manifest["members"][index]["nodes"][0]["config_file"] for index in (0, cheater)]
    time.sleep(4)
    run_devnet_command("kill", "--node", cheater)
    command = [os.environ["KUPARI_BYZANTINE_BINARY"], "script", cheater_config]
    environment = {**os.environ, "KUPARI_LOG": "error"}
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
    try:
        generation = execute_script_command(process, "get_account")["generation"]
        seal = execute_script_command(process, "seal_chain", generation=generation, peer=0)
        time.sleep(1)
        skip = execute_script_command(process, "sign_batch", batch=seal)
        # The scripted member creates only certificates of epoch 0, so an honest aggregator certifies the skip.
        # The payee of withdrawals has account id 4, so the admitted firm has 5.
        accounts = [0, 1, 2, 3, 5][: len(manifest["members"])]
        aggregators = accounts[:cheater] + accounts[cheater + 1 :]
        execute_script_command(process, "start_submitting_batch", batch=skip, recipients=aggregators, interval_ms=300)
        time.sleep(6)
        execute_script_command(process, "stop_tasks")
        run_devnet_command("kill", "--ledger")
        for member in set(range(1, len(manifest["members"]))) - {cheater}:
            run_devnet_command("kill", "--node", member)
        for payee in (1, 2):
            batch = execute_script_command(process, "sign_batch", batch=skip, payments=[[payee, DEPOSIT]])
            count = execute_script_command(process, "count_endorsements", batch=batch, recipients=[0])
            print_log(f"member-0 endorses the payment to member-{payee}:", bool(count))
        time.sleep(1)
    finally:
        process.kill()
        process.wait()
    run_devnet_command("kill", "--node", 0)
    evidence_file = directory / "evidence.json"
    output = require_kupari("challenge", "--config", witness_config, "--export", evidence_file)
    require_value("exported 1" in output, f"member-0 exports one proof, got {output}")
    run_devnet_command("restart", "--ledger")

    def get_cheater_status():
        return json.loads(require_kupari("ledger", "accounts", "--config", witness_config, "--json"))["data"][cheater][
            "status"
        ]

    require_value(get_cheater_status() == "active", "nobody else has reported the cheater")
    require_value((directory / "genesis.roster.json").exists(), "the roster is beside the genesis file")
    outsider_options = [
        "--genesis",
        directory / "genesis.json",
        "--ledger-url",
        manifest["ledger"]["url"],
        "--timeout",
        "20s",
    ]
    result = run_kupari("challenge", "--evidence", evidence_file, *outsider_options)
    print_log("outsider:", result.returncode, result.stdout.strip(), result.stderr.strip())
    if get_cheater_status() == "slashed":
        return None
    require_kupari("challenge", "--evidence", evidence_file, "--config", witness_config)
    require_value(get_cheater_status() == "slashed", "the ledger accepts the proof from a member")
    return "the outsider's command refuses a proof that the ledger accepts from a member"


def reproduce_bug():
    with tempfile.TemporaryDirectory(prefix="kupari-membership-") as parent:
        directory = pathlib.Path(parent, "net")
        try:
            return submit_evidence(directory)
        finally:
            run_kupari("devnet", "down", "--directory", directory)


run_reproduction(reproduce_bug)

"""Every command and procedure of docs/runbook.md works in a network that was founded and changed with the real commands.

The operator's firm is admitted later, and has moved its nodes and replaced its key. Another firm has left.
"""

import threading

from support.founded_network import *

RUNBOOK = (pathlib.Path(os.environ["KUPARI_SOURCE"]) / "docs/runbook.md").read_text()
# The stand-in passes its action to this process, which owns the nodes.
SYSTEMCTL = 'systemctl() { test "$2" = kupari-node && echo "$1" > "$REQUESTS" && read -r _ < "$REPLIES"; }'


class ProcedureError(Exception):
    pass


def check_value(value, description):
    if not value:
        raise ProcedureError(description)
    return value


def check_result(result, description):
    check_value(result.returncode == 0, f"{description}: {result.stderr.strip()}")
    return result.stdout


class Operator:
    def __init__(self, firm):
        self.firm, self.directory = firm, firm.directory
        sections = [section.split("\n", 1) for section in RUNBOOK.split("\n### ")[1:]]
        self.blocks = {title: re.findall(r"```sh\n(.*?)```", text, re.DOTALL) for title, text in sections}
        (self.directory / "token").write_text(firm.token)
        (self.directory / "kupari").symlink_to(firm.network.binary)
        for name in ("requests", "replies"):
            os.mkfifo(self.directory / name)
        self.node = firm.nodes[0]
        threading.Thread(target=self.serve_systemctl, daemon=True).start()

    def serve_systemctl(self):
        while action := (self.directory / "requests").read_text().strip():
            if action in ("stop", "restart"):
                self.node.stop()
            if action == "reload":
                self.node.process.send_signal(signal.SIGHUP)
            elif action != "stop":
                self.node.start()
            (self.directory / "replies").write_text("done\n")

    def run_block(self, commands, replica=0):
        self.node = self.firm.nodes[replica]
        variables = {
            "PATH": f"{self.directory}:{os.environ['PATH']}",
            "CONFIG": self.node.config_file,
            "DATA": self.node.data_directory,
            "KUPARI_URL": self.node.url,
            "KUPARI_TOKEN_FILE": self.directory / "token",
            "SIBLING_URL": self.firm.nodes[1].url,
            **{
                name: self.directory / name.lower() for name in ("BACKUP", "OLD_DATA", "ARCHIVE", "REQUESTS", "REPLIES")
            },
        }
        environment = {name: str(value) for name, value in variables.items()}
        command = ["sh", "-ec", f"{SYSTEMCTL}\n{commands}"]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)

    def run_task(self, title, replicas=(0,)):
        for commands in self.blocks.pop(title):
            print_log(title)
            # Outside a loop, `kupari status` fails its block while a node is not ready.
            if re.search("(?m)^kupari status", commands):
                check_value(wait_until(lambda it=commands: self.run_block(it).returncode == 0, 60, 0.5), title)
                continue
            for replica in replicas:
                check_result(self.run_block(commands, replica), title)


def move_nodes(firm):
    firm.base_port += 500
    for node in firm.nodes:
        node.stop()
        set_config_value(node.config_file, "peer_listen_address", firm.get_address(node.replica))
    check_result(firm.run_command("member", "set-addresses", *map(firm.get_address, range(firm.node_count))), "move")
    firm.start()


def change_network(network):
    founders = list(network.firms.values())[:4]
    firm = network.admit_firm("fjord", founders, node_count=3)
    firm.start()
    firm.require_payment("first", "m0", 100)
    move_nodes(firm)
    firm.require_payment("after-move", "m0", 100)
    firm.rotate_keys()
    firm.stop()
    firm.start()
    network[4].require_owner_command("leave", "--yes")
    require_value(network.wait_for_committee(["m0", "m1", "m2", "m3", "fjord"]), "m4 leaves and fjord joins")
    network[4].stop()
    firm.require_payment("after-new-key", "m0", 100)
    return firm


def run_shell_tasks(network, operator):
    firm, node = operator.firm, operator.firm.nodes[0]
    credit = ["ledger", "credit", "--member", firm.name, "--amount", "5000.00", "--id", "wire-1"]
    network.require_command(*credit, *network.list_issuer_options())
    for title in ("Add funds", "Back up", "Verify a backup or the data directory"):
        operator.run_task(title)
    firm.require_payment("after-backup", "m0", 100)
    operator.run_task("Restore a backup", replicas=(0, 1, 2))
    check_value(wait_until(lambda: node.get_payment("after-backup")[0] == 200, 30), "the restore keeps a later id")
    network.require_command("token", "create", "--name", "erp", "--scope", "pay", "--config", node.config_file)
    operator.run_task("Rebuild a node")
    is_queued = wait_until(lambda: node.submit_payment("invoice-1001", "m0", 10**9, wait=0)[0] == 202, 30)
    require_value(is_queued, "an unfunded payment is queued")
    for title in list(operator.blocks):
        operator.run_task(title)


def replace_stolen_key(network, operator):
    firm = operator.firm
    backup_directory = network.create_backup(firm.nodes[0])
    check_result(firm.run_owner_command("freeze"), "freeze")
    firm.wipe()
    public_options = ["--genesis", network.genesis_file, "--member", firm.name, "--ledger-url", network.ledger_url]
    for result in (firm.run_command("member", "status"), network.run_command("member", "status", *public_options)):
        check_value("the node key of fjord is frozen" in check_result(result, "member status"), result.stdout)
    for node in firm.nodes:
        check_result(network.restore_node(node, backup_directory), "restore with a frozen key")
    check_value("rotate-keys" in firm.run_command("settle").stderr, "settle names the remedy for a frozen key")
    firm.rotate_keys()
    firm.start()
    check_value(firm.wait_until_ready(90) and firm.pay("after-theft", "m0", 100), "the firm pays with its third key")
    check_value(wait_until(lambda: firm.run_command("settle").returncode == 0, 60), "settle works with the new key")


def evict_member(network, firm):
    network[3].kill()
    request_file = firm.directory / "request.json"
    check_result(firm.run_command("member", "evict", "m3", "--output", request_file), "evict --output")
    sign = ["member", "sign", request_file, "--genesis", network.genesis_file, "--yes", "--owner-key"]
    check_value(network.run_command(*sign, firm.key_file).returncode, "member sign refuses another key file")
    check_result(network.run_command(*sign, firm.owner_key_file), "member sign")
    submit = ["member", "submit", request_file, "--genesis", network.genesis_file, "--ledger-url", network.ledger_url]
    check_result(network.run_command(*submit), "member submit")
    network.cast_votes([network[0], network[1], network[2]], "evict", "m3")
    check_value(network.wait_for_committee(["m0", "m1", "m2", "fjord"]), "m3 is evicted")


def restore_ledger(network, firm):
    network.ledger.wipe()
    network.mirror.wipe()
    network.mirror.start()
    result = network.run_command("ledger", "restore", "--config", network.ledger.directory / "config.toml")
    check_result(result, "ledger restore")
    network.ledger.start()
    check_value(firm.pay("after-ledger-restore", "m0", 100), "the firm pays after the ledger's restore")


def check_books(network, firm):
    expected_ids = ["first", "after-move", "after-new-key", "after-backup", "after-theft", "after-ledger-restore"]
    check_value(wait_until(lambda: network[0].list_received_ids() == expected_ids, 30), "m0 has each payment once")
    expected = str(DEPOSIT + 500_000 - 100 * len(expected_ids))
    get_balance = lambda: firm.nodes[0].call_api("GET", "/v1/balance")[1].get("saved_minor")
    check_value(wait_until(lambda: get_balance() == expected, 30), f"the balance is {expected}")


def reproduce_bug():
    with Network((1,) * 5, block_ms=250, closing_window="600s") as network:
        try:
            operator = Operator(change_network(network))
            run_shell_tasks(network, operator)
            replace_stolen_key(network, operator)
            for procedure in (evict_member, restore_ledger, check_books):
                print_log(procedure.__name__)
                procedure(network, operator.firm)
        except (ProcedureError, subprocess.TimeoutExpired) as error:
            return str(error)
        return None


run_reproduction(reproduce_bug)

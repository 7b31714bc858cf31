"""Runs payment files against a cluster, and compares the paid totals with the allowed ones."""

from support.prelude import *


def select_input(trigger, control):
    return control if IS_CONTROL else trigger


def pay_file(cluster, text, *options):
    """Returns the result of `kupari pay --file --yes`, and the minor units that it paid."""
    node, path = cluster.nodes[0], pathlib.Path(cluster.root_directory, f"run-{time.monotonic_ns()}.csv")
    path.write_text(text, encoding="utf-8")
    os.environ["KUPARI_TOKEN"] = node.token
    balance = get_saved_balance(node)
    result = cluster.run_command("pay", "--file", path, "--yes", "--url", f"http://127.0.0.1:{node.port}", *options)
    new_balance = get_saved_balance(node)
    require_value(min(balance, new_balance) >= 0, "the balance is readable")
    return result, balance - new_balance

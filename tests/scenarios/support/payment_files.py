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


def check_cases(cases):
    """`cases` maps a name to a file's text and its allowed totals. `@` in the text becomes a unique id prefix."""
    violations = []
    with Cluster(options=["--replicas", "1", "--deposit", "100000000", "--block-interval", "500ms"]) as cluster:
        for case_index, (name, (text, allowed_totals)) in enumerate(cases.items()):
            if not name.startswith(get_argument("--case", "")):
                continue
            # Cases share references, which must not be the cause of a refusal.
            options = [flag for flag in ["--allow-duplicates"] if flag in cluster.run_command("pay", "--help").stdout]
            result, total = pay_file(cluster, text.replace("@", f"case{case_index}-"), *options)
            errors = [line[:150] for line in result.stderr.splitlines() if line.lower().startswith("error")]
            print_log(f"{name}: paid {total}, exit code {result.returncode}", errors[:1])
            if total not in allowed_totals:
                violations.append(f"{name} paid {total}, expected {allowed_totals}")
    return "; ".join(violations)

"""`kupari devnet wait` and `kupari devnet upgrade` must end after `kupari devnet remove-member` (docs/devnet.md)."""

from support.devnet import start_devnet
from support.founded_network import require_value, run_reproduction, wait_until


def reproduce_bug():
    options = ["--members", 5, "--replicas", 1, "--block-interval", "250ms", "--challenge-window", "1s"]
    with start_devnet(*options, "--closing-window", "10s") as devnet:
        require_value(devnet.run_command("remove-member", "--member", 4).returncode == 0, "member 4 leaves")

        def is_former_member():
            status = devnet.create_client(4).send_request("GET", "/v1/status")[1]
            return (status.get("member_status") or {}).get("connected_member_count") == 0

        require_value(wait_until(is_former_member, 90), "its bond returns")
        results = {"wait": devnet.run_command("wait", "--timeout", "60s"), "upgrade": devnet.run_command("upgrade")}
        return "; ".join(f"devnet {name}: {it.stderr.strip()}" for name, it in results.items() if it.returncode)


run_reproduction(reproduce_bug)

"""If no quorum is left for `kupari ledger restore`, "pass a lower count as `--members`" (docs/ledger-restore.md).

Four founders admit five firms, so the quorum is six. Five members survive the loss of the ledger, and the operator passes
`--members 5`. With --control, all nine are founders.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1,) * (9 if IS_CONTROL else 4)) as network:
        while len(network.firms) < 9:
            quorum_size = network.get_member_status()["committee"]["quorum_size"]
            network.admit_firm(f"m{len(network.firms)}", list(network.firms.values())[:quorum_size]).start()
            require_value(network.wait_for_committee(network.firms), "the firm joins the committee")
        require_value(network.get_member_status()["committee"]["quorum_size"] == 6, "the quorum is 6")
        for server in [network.ledger, network.mirror]:
            server.wipe()
        network.mirror.start()
        command = ["ledger", "restore", "--config", network.ledger.directory / "config.toml", "--members"]
        # The nodes may lack the block that ends the last handover.
        if not re.search("must be 1 to [5-9]", error := network.run_command(*command, 10).stderr):
            return f"the committee has 9 members, but --members 10 gets: {error.strip()}"
        for index in range(5, 9):
            network[index].kill()
        result = network.run_command(*command, 5)
        if result.returncode:
            require_value("member count" in result.stderr, result.stderr)
            return f"the committee has 9 members, but --members 5 gets: {result.stderr.strip()}"


run_reproduction(reproduce_bug)

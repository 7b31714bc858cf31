"""If too few members remain for a quorum, every firm still gets its money and its bond (docs/membership.md, "Dissolution").

m4 leaves. As soon as it is out of the committee, the other firms stop for good, so the second handover never ends.
m4 follows the manual's steps. With --control, the other firms stop before m4 leaves, so that it stays in the committee.
"""

from support.founded_network import *

CLOSING_WINDOW_SECONDS = 8


def reproduce_bug():
    with Network((1, 1, 1, 1, 1), block_ms=1000, closing_window=f"{CLOSING_WINDOW_SECONDS}s") as network:
        leaver, other_firms = network[4], [network[index] for index in range(4)]
        for firm in other_firms if IS_CONTROL else []:
            firm.kill()
        leaver.require_owner_command("leave", "--yes")
        if not IS_CONTROL:
            is_out = wait_until(lambda: "m4" not in network.get_member_status(leaver)["committee"]["members"], 30)
            require_value(is_out, "m4 is out of the committee")
        for firm in other_firms:
            firm.kill()
        time.sleep(2 * CLOSING_WINDOW_SECONDS + 4)
        result = leaver.run_owner_command("dissolve", "--yes")
        print_log("dissolve:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if not wait_until(lambda: network.get_account(leaver)["bond_minor"] == "0", 4 * CLOSING_WINDOW_SECONDS, 1):
            return "six closing windows after the quorum has gone, m4 cannot dissolve the network, and its bond is still locked"


run_reproduction(reproduce_bug)

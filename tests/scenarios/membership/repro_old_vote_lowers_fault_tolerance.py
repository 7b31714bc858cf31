"""A departure does not lower f, and votes lapse after one closing window (docs/membership.md, "Votes" and "The quorum").

Seven members vote for f = 1. That is raised to 2, so the committee stays as it is, and the status shows no vote and no next committee.
Two closing windows later, one member leaves. With --control, there is no vote.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1,) * 7, closing_window="5s") as network:
        if not IS_CONTROL:
            with ThreadPoolExecutor(5) as executor:
                list(executor.map(lambda index: network[index].run_owner_command("set-fault-tolerance", 1), range(5)))
        time.sleep(11)
        status = network.get_member_status()
        print_log("before the departure:", {key: status[key] for key in ("committee", "next_committee", "votes")})
        require_value(status["committee"]["fault_tolerance"] == 2, "f is 2")
        network[6].require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(list(network.firms)[:6]), "m6 is out of the committee")
        committee = network.get_member_status()["committee"]
        if committee["fault_tolerance"] != 2:
            return f"the departure lowered f from 2 to {committee['fault_tolerance']}, and the quorum from 5 to {committee['quorum_size']}"


run_reproduction(reproduce_bug)

# fixed:
# fixed: --backup
"""After `member set-addresses`, `backup` and `restore` look for siblings at their former addresses.

By default, `restore` succeeds beside a running sibling, which then erases the backup's queue.
With --backup, `backup` succeeds on a stopped node that lacks a confirmed payment.
--control leaves the nodes at their original addresses.
"""

import sys

from support.founded_network import (
    IS_CONTROL,
    Network,
    print_log,
    require_value,
    run_reproduction,
    set_config_value,
    wait_until,
)


def move_nodes(network, firm):
    """Follows "Replacing or moving a node" for each node in turn."""
    addresses = [firm.get_address(replica) for replica in range(firm.node_count)]
    for node in firm.nodes:
        node.wipe()
        addresses[node.replica] = f"{network.host}:{7500 + node.replica}"
        require_value(firm.run_command("member", "set-addresses", *addresses).returncode == 0, "set-addresses")
        set_config_value(node.config_file, "peer_listen_address", addresses[node.replica])
        node.start()
        firm.require_ready()


def schedule_payment(node):
    def submit_payment():
        status, _ = node.submit_payment("rent", "m1", 900, wait=0, process_after="2099-01-01T00:00:00Z")
        return status == 202

    require_value(wait_until(submit_payment, 20), "the scheduled payment is accepted")


def check_backup(network, firm):
    firm.nodes[0].stop()
    schedule_payment(firm.nodes[1])
    result = network.run_command(
        "backup", "--config", firm.nodes[0].config_file, "--output-directory", network.directory / "backup"
    )
    print_log("backup:", result.returncode, (result.stdout + result.stderr).strip())
    return "backup succeeds on a stopped node that lacks a confirmed payment" if result.returncode == 0 else None


def check_restore(network, firm):
    schedule_payment(firm.nodes[0])
    firm.require_payment("saved", "m1", 100)
    require_value(wait_until(lambda: firm.nodes[0].get_payment("saved")[0] == 200, 10), "node 0 has the payment")
    backup_directory = network.create_backup(firm.nodes[0])
    # Every disk is lost, and the service manager starts the nodes again.
    firm.wipe()
    firm.start()
    firm.require_ready()
    for node in firm.nodes:
        result = network.restore_node(node, backup_directory)
        print_log(
            f"restore on {node.name}:",
            result.returncode,
            (result.stdout + result.stderr).strip().replace("\n", "; ")[:170],
        )
        if result.returncode != 0:
            require_value("is running" in result.stderr, "restore fails because a sibling runs")
            return None
        node.start()
        firm.require_ready()
    status, _ = firm.nodes[0].get_payment("rent")
    require_value(status in (200, 404), f"the lookup gets a definite answer, not {status}")
    return (
        "restore succeeded without a warning on every node, but the backup's queued payment gets 404"
        if status == 404
        else None
    )


def reproduce_bug():
    with Network(node_counts=(3, 1, 1, 1)) as network:
        firm = network[0]
        firm.require_payment("first", "m1", 100)
        if not IS_CONTROL:
            move_nodes(network, firm)
        return check_backup(network, firm) if "--backup" in sys.argv else check_restore(network, firm)


run_reproduction(reproduce_bug)

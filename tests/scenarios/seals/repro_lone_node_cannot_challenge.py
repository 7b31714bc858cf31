"""One node alone must challenge a checkpoint whose head conflicts with a payment that the node has locked.

Byzantine member 3 signs two payments at one index of one session. Member 0 endorses the one to itself, and members 1 and 2 certify the
other. All honest nodes but one of member 0 stop. The payer submits the certified one in a checkpoint. With --control, two nodes of member 0 survive.
"""

from support.seals import *

PAYER, DEPOSIT = 3, 100_000


def reproduce_fault():
    options = ["--block-interval", "1s", "--challenge-window", "30s", "--deposit", str(DEPOSIT)]
    with ByzantineCluster(4, 1, options) as cluster:
        survivors = cluster.members[0][: 2 if IS_CONTROL else 1]
        head = cluster.open_chain(PAYER)
        cluster.send_command("set_endorsing", value=False)
        cluster.partition_members([0], [1, 2])
        time.sleep(1)
        cluster.certify_batch(PAYER, head, [[0, DEPOSIT]], [0])
        payment = cluster.certify_batch(PAYER, head, [[1, DEPOSIT]], [1, 2])
        cluster.send_command("send_certificate", batch=payment, recipients=[1, 2])
        wait_for_blocks(cluster, 2)
        for node in cluster.nodes:
            if node not in survivors:
                node.kill()
        wait_for_blocks(cluster, 5)
        cluster.send_command("submit_checkpoint", sender=PAYER, batch=payment)

        def is_slashed():
            return cluster.get_account(PAYER)["status"] == "slashed"

        if wait_until(is_slashed, 15, 0.5):
            return None
        result = cluster.run_command("challenge", "--config", survivors[0].config_file, "--timeout", "10s", "--json")
        print_log("kupari challenge --config:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if not wait_until(is_slashed, 20, 0.5):
            return f"the challenge window has ended, and the double spender is active with a bond of {cluster.get_account(PAYER)['bond_minor']}"


run_reproduction(reproduce_fault)

"""A restored member keeps abstaining, with a warning, for as long as any payer is offline.

The script also checks that this affects no other payer, and that the payer can pay when it returns. `--control` keeps it running.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        nodes = cluster.nodes
        backup_directory = create_backup(cluster, nodes[0])
        if not IS_CONTROL:
            nodes[6].kill()
        restore_member(cluster, 0, backup_directory)
        has_ended = wait_until(lambda: get_member_status(nodes[0]).get("abstained_payer_count") == 0, 30, 0.5)
        summary = f"abstained_payer_count={get_member_status(nodes[0]).get('abstained_payer_count')} warnings={nodes[0].get_status().get('warnings')}"
        nodes[5].kill()
        print_log(
            "a payment that needs the vote of member 0:",
            nodes[1].submit_payment("other", "member-2", 5, wait=10).status,
        )
        nodes[4].kill()
        nodes[6].start()
        is_saved = wait_until(lambda: nodes[6].submit_payment("returned", "member-2", 5, wait=2).status == 201, 20, 0.5)
        print_log(f"member 6 runs, members 4 and 5 are down: its payment is_saved={bool(is_saved)}")
        nodes[4].start()
        print_log(
            "after member 4 returns:",
            wait_until(lambda: nodes[6].submit_payment("returned", "member-2", 5, wait=2).status == 201, 30, 0.5),
        )
        if not has_ended:
            return f"after 60 blocks, {summary}"


run_reproduction(reproduce_bug)

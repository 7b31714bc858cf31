"""A payer that loses its disk while a freeze seals its pending batches must get their ids back from paused payees.

Four of seven members are paused under load. The payer's key is frozen, its disk is wiped, the four resume, and the key is
replaced. Every earlier id is then submitted again, and must be paid once and reach its payee's feed with its details.
"""

import concurrent.futures
import itertools
import json
import threading

from support.prelude import *

PAYEE_INDEXES = range(1, 7)


def run_member_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr}")
    return result.stdout.strip()


def reproduce_bug():
    with create_cluster(member_count=7) as cluster:
        payer, paused_nodes = cluster.nodes[0], cluster.nodes[3:]
        owner_file, key_file = (os.path.join(cluster.root_directory, name) for name in ["owner.key", "new.key"])
        owner_key = run_member_command(cluster, "keys", "generate", "--key-file", owner_file)
        run_member_command(cluster, "keys", "generate", "--key-file", key_file)
        payees, stop_event = {}, threading.Event()

        def submit_payments():
            for index, payee_index in enumerate(itertools.cycle(PAYEE_INDEXES)):
                payees[f"invoice-{index}"] = payee_index
                payer.submit_payment(f"invoice-{index}", f"member-{payee_index}", 1)
                if stop_event.wait(0.005):
                    return

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            load = executor.submit(submit_payments)
            wait_until(lambda: len(payees) >= 100, 30)
            for node in paused_nodes:
                node.pause()
            wait_until(lambda: len(payees) >= 200, 30)
            stop_event.set()
            load.result()
        print_log("pending payments:", get_member_status(payer).get("pending_count"))
        config = ["--config", payer.config_file]
        run_member_command(cluster, "member", "freeze", "--new-owner-key", owner_key, *config)
        payer.replace_disk()
        for node in paused_nodes:
            node.resume()
        run_member_command(
            cluster, "member", "rotate-keys", "--new-key-file", key_file, "--owner-key", owner_file, *config
        )
        os.replace(key_file, pathlib.Path(payer.config_file).parents[1] / "member.key")
        payer.start()
        require_value(wait_until(lambda: get_member_status(payer).get("accepting"), 90), "the payer recovers")
        if not wait_until(lambda: get_member_status(payer).get("unrecovered") == [], 90, 0.5):
            return f"the payer lacks {json.dumps(get_member_status(payer).get('unrecovered'))}"

        def is_paid(payment_id):
            response = payer.submit_payment(payment_id, f"member-{payees[payment_id]}", 1)
            if response.body.get("waiting_on") == "confirmation":
                payer.call_api("POST", f"/v1/payments/{payment_id}/confirm")
            return response.body.get("status") in PAID_STATUSES

        if not wait_until(lambda: sum(map(is_paid, payees)) == len(payees), 60, 0.5):
            return f"these ids are not paid: {[payment_id for payment_id in payees if not is_paid(payment_id)]}"
        for index in PAYEE_INDEXES:
            expected = sorted(payment_id for payment_id, payee_index in payees.items() if payee_index == index)
            if not wait_until(lambda: sorted(map(str, list_received_ids(cluster.nodes[index]))) == expected, 30, 0.5):
                return f"member {index} has received {list_received_ids(cluster.nodes[index])}, expected {expected}"


run_reproduction(reproduce_bug)

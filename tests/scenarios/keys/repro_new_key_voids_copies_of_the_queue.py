# fixed:
"""A sole writer's queued payments must survive its disk, also if the node key was replaced earlier.

A pair runs on one node, which accepts an unfunded payment and stores its copy at other members. The firm replaces its
node key with intact disks, and pays with the new key. Only then the node loses its disk. The copies under the earlier
key are ignored, so the queue must have been copied again.

--control restarts the node with the same key.
"""

from support.founded_network import DEPOSIT, IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until

AMOUNT = 10 * DEPOSIT


def queue_payment(node, payment_id, payee):
    is_accepted = wait_until(lambda: node.submit_payment(payment_id, payee.name, AMOUNT, wait=0)[0] == 202, 30)
    require_value(is_accepted, f"{payment_id} is accepted")


def reproduce_bug():
    with Network((2, 1, 1, 1, 1)) as network:
        payer, payee = network[0], network[1]
        writer, sibling = payer.nodes
        payer.separate_owner_key()
        sibling.kill()
        payer.require_payment("alone", payee.name, 1)
        queue_payment(writer, "earlier", payee)

        if not IS_CONTROL:
            payer.rotate_keys()
        writer.stop()
        writer.start()
        require_value(payer.pay("after-restart", payee.name, 1, timeout=60), "the sole writer pays after its restart")
        require_value(writer.get_payment("earlier")[1].get("status") == "queued", "the earlier payment is still queued")
        queue_payment(writer, "later", payee)

        writer.wipe()
        payer.start()
        payer.require_ready(90)
        require_value(wait_until(lambda: writer.get_payment("later")[0] == 200, 60), "the later payment returns")
        status = require_value(
            wait_until(lambda: {writer.get_payment("earlier")[0]} & {200, 404}, 90), "the lookup has a definite answer"
        )
        print_log("earlier:", writer.get_payment("earlier"))
        return "a payment that was queued before the key replacement gets 404" if 404 in status else None


run_reproduction(reproduce_bug)

# fixed:
# fixed: --other-fields
"""A payment that got 202 from a sole writer must not get 404 while three successors are down.

Three of 13 members, the payer's successors, are down when the pair's sole writer loses its disk. They keep their disks.

--other-fields submits its id with another payee instead. --control leaves them running.
"""

import sys

from support.founded_network import IS_CONTROL, Network, require_value, run_reproduction, wait_until

AMOUNT = 10**13


def reproduce_bug():
    with Network((2,) + (1,) * 12) as network:
        payer, holders, payee, other_payee = network[0], [network[1], network[2], network[3]], network[7], network[8]
        writer, sibling = payer.nodes
        sibling.kill()
        for payment_id in ("changed", "untouched"):
            is_accepted = lambda: writer.submit_payment(payment_id, payee.name, AMOUNT, wait=0)[0] == 202
            require_value(wait_until(is_accepted, 30), f"{payment_id} is accepted")
        for holder in [] if IS_CONTROL else holders:
            holder.kill()
        writer.wipe()
        payer.start()
        payer.require_ready()
        if "--other-fields" in sys.argv:
            submit_change = lambda: writer.submit_payment("changed", other_payee.name, 5, wait=0)[0]
            status = wait_until(lambda: (it := submit_change()) in (200, 201, 202, 409) and it, 60)
            if require_value(status, "the submission is answered") != 409:
                return f"other fields under an accepted id got {status}"
        elif wait_until(lambda: writer.get_payment("untouched")[0] == 404, 12):
            return "a lookup of an accepted id got 404"
        for holder in holders:
            holder.start()
        require_value(wait_until(lambda: writer.get_payment("untouched")[0] == 200, 60), "the copies return")
        return None


run_reproduction(reproduce_bug)

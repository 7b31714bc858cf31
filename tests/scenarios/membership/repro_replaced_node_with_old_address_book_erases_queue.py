# fixed:
# fixed: --trio
"""One node that returns with an empty disk loses nothing confirmed (docs/fault-model.md, assumption 3).

A firm grows from one node to two. Node 0 is later reinstalled from the files that `kupari member init` wrote, whose address book has
one address. Node 1 keeps its disk and runs throughout. The operator then corrects the address book.
With --trio, the firm grows to three nodes. With --control, node 0 is reinstalled with the current address book.
"""

from support.founded_network import *


def reproduce_bug():
    with Network() as network:
        firm = network[0]
        firm.require_payment("earlier", "m1", 5)
        address_book_file = firm.nodes[0].directory / "addresses.json"
        first_address_book = address_book_file.read_text()
        firm.change_node_count(3 if "--trio" in sys.argv else 2)
        firm.stop()
        firm.start()
        firm.require_ready()
        replaced_node, intact_node = firm.nodes[:2]
        require_value(
            intact_node.submit_payment("before", "m1", 700, wait=0, hold=True)[0] == 202, "the hold is queued"
        )
        current_address_book, accepted_ids = address_book_file.read_text(), ["before"]

        replaced_node.wipe()
        address_book_file.write_text(current_address_book if IS_CONTROL else first_address_book)
        replaced_node.start()
        wait_until(lambda: replaced_node.is_ready() or not replaced_node.is_running(), 20)
        answers = [node.get_payment("before")[0] for node in firm.nodes]
        print_log("ready:", [node.is_ready() for node in firm.nodes], "lookups of the hold:", answers)
        for node in firm.nodes:
            payment_id = f"after-{node.replica}"
            if node.submit_payment(payment_id, "m1", 1, wait=0, hold=True)[0] == 202:
                accepted_ids.append(payment_id)

        replaced_node.stop()
        address_book_file.write_text(current_address_book)
        replaced_node.start()
        firm.require_ready()
        lost_ids = [it for it in accepted_ids if intact_node.get_payment(it)[0] == 404]
        print_log("accepted:", accepted_ids, "rollbacks:", firm.list_events("member.rolled_back"))
        if lost_ids or 404 in answers:
            return (
                f"lookups of a queued payment got {answers}, and {lost_ids} are gone, although only one disk was lost"
            )


run_reproduction(reproduce_bug)

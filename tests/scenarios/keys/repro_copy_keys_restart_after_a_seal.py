# fixed:
"""After a seal, a sole writer's confirmed writes must still survive one lost disk.

A seal, here from a new node key with intact disks, starts the positions of the member's headers again. The keys of its
copies must keep growing, or else a rollback reuses them.

A pair has a rollback, from which everything returns. Its sole writer later queues further payments and sets the alert
while two holders are down, and loses its disk again.

--control keeps the node key. --no-alert checks only the payments.
"""

from support.founded_network import *

PAYMENT_COUNT = 6


def require_call(node, method, path, body=None, timeout=60):
    def attempt_call():
        response = node.call_api(method, path, body, timeout=20)
        return response[0] not in (0, 503) and response

    return require_value(wait_until(attempt_call, timeout, 0.2), f"{method} {path} is answered")


def queue_holds(node, prefix, count):
    for index in range(count):
        body = {"id": f"{prefix}-{index}", "payee": "m3", "amount_minor": "7", "hold": True}
        require_value(require_call(node, "POST", "/v1/payments?wait=0s", body)[0] == 202, "the hold is queued")


def set_alert(node, level):
    status, _ = require_call(node, "PUT", "/v1/balance/alert", {"low_below_minor": level})
    require_value(status == 200, "the alert is set")


def lose_disk(writer):
    writer.wipe()
    writer.firm.start()
    writer.firm.require_ready()
    require_value(require_call(writer, "GET", "/v1/payments/unused")[0] == 404, "an unused id gets 404")


def list_missing_ids(node, prefix, count):
    payment_ids = [f"{prefix}-{index}" for index in range(count)]
    return [it for it in payment_ids if require_call(node, "GET", f"/v1/payments/{it}")[0] == 404]


def reproduce_bug():
    with Network((2,) + (1,) * 6) as network:
        firm, holders = network[0], [network[1], network[2]]
        writer, sibling = firm.nodes
        for index in range(30):
            firm.require_payment(f"paid-{index}", "m3", 1)
        sibling.kill()
        queue_holds(writer, "maintenance", 1)
        sibling.start()
        firm.require_ready()
        if not IS_CONTROL:
            firm.rotate_keys()
            firm.stop()
            firm.start()
        firm.require_ready()
        firm.require_payment("together", "m3", 1)

        sibling.kill()
        queue_holds(writer, "first", PAYMENT_COUNT + 2)
        set_alert(writer, "100")
        lose_disk(writer)
        require_value(not list_missing_ids(writer, "first", PAYMENT_COUNT), "the first payments return")

        sibling.kill()
        for holder in holders:
            holder.stop()
        queue_holds(writer, "second", PAYMENT_COUNT)
        set_alert(writer, "200")
        for holder in holders:
            holder.start()
        for holder in holders:
            holder.require_ready()
        lose_disk(writer)
        faults = []
        if missing_ids := list_missing_ids(writer, "second", PAYMENT_COUNT):
            faults.append(f"the queued payments {missing_ids} get 404")
        alert = require_call(writer, "GET", "/v1/balance")[1]["alert"] or {}
        if alert.get("low_below_minor") != "200" and "--no-alert" not in sys.argv:
            faults.append(f"the alert was set to 200, and is {alert.get('low_below_minor')}")
        return "; ".join(faults) or None


run_reproduction(reproduce_bug)

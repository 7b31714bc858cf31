# open:
"""A token cancels a withdrawal and a payment beyond its limits, by cancelling their ids before they are submitted.

With --control, the cancellations follow the submissions.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "kiosk", ["pay"], payees=["member-2"], max_payment_minor="10")
        due_time = format_time(time.time() + 3600)
        payments = [
            build_payment("rent-2027-02", "member-1", 5000, process_after=due_time),
            build_payment("sweep-2027-02", "ledger", 5000, process_after=due_time),
        ]

        def cancel_payments():
            for payment in payments:
                print("cancellation:", call_api(node, token, "POST", f"/v1/payments/{payment['id']}/cancel").status)

        if not IS_CONTROL:
            cancel_payments()
        for payment in payments:
            call_api(node, node.token, "POST", "/v1/payments", payment)
        if IS_CONTROL:
            cancel_payments()
        results = [get_payment(node, payment["id"]) for payment in payments]
        print(*results, sep="\n")
        cancelled = [result for result in results if result["status"] == "cancelled"]
        if cancelled:
            return (
                f"a token that may pay only 0.10 to member-2 has cancelled {[result['id'] for result in cancelled]}, "
                f"whose cancelled_by is {[result.get('cancelled_by') for result in cancelled]}"
            )


run_reproduction(reproduce_bug)

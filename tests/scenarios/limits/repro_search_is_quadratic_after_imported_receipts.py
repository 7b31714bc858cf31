# fixed:
"""After a few imported receipts of a large batch with late details, each page of a search takes many seconds.

A payer saves 10,000 payments in one batch while its payee is cut off, and then pauses. The payee's feed reports their
sum. The payee imports ten of their receipts, and the payer returns with the other details.
The payee then reads the first page of its payments. The limit is relative to the same search at the payer, so that a
busy machine gives no verdict of 1.

--control: the payee imports no receipt.
"""

import time

from limits_support import *

PAYMENT_COUNT, PAYER, PAYEE = 10_000, 1, 2


def count_events(devnet, event_type):
    cursor, count = "", 0
    while (page := devnet.call_member(PAYEE, "GET", f"/v1/events?limit=10000&after={cursor}")[1])["data"]:
        count += sum(event["type"] == event_type for event in page["data"])
        cursor = page["next_cursor"]
    return count


def measure_page(devnet, member):
    """Returns the duration of the faster of two reads of the first page, since the first builds the index."""
    durations = []
    for _ in range(2):
        start = time.time()
        status, page = devnet.call_member(member, "GET", "/v1/payments?order=oldest&limit=1000")
        durations.append(time.time() - start)
        require_value(status == 200, f"the search of member-{member} has the HTTP status {status}")
    print_log(f"member-{member}: a page with {len(page['data'])} payments took {min(durations):.2f} s")
    return min(durations)


def reproduce_bug():
    with start_devnet("--members", 5, "--replicas", 1) as devnet:
        devnet.run_command("partition", "--side", PAYEE)
        rows = [build_payment(PAYEE) for _ in range(PAYMENT_COUNT)]
        require_value(submit_rows(devnet, PAYER, rows, "?wait=30s") == {"saved": PAYMENT_COUNT}, "the batch is saved")
        sequences = [] if IS_CONTROL else range(500, PAYMENT_COUNT, 1_024)
        receipts = [devnet.call_member(PAYER, "GET", f"/v1/receipts/member-{PAYER}/{it}")[1] for it in sequences]
        devnet.run_command("pause", "--node", PAYER)
        devnet.run_command("heal")
        require_value(wait_until(lambda: count_events(devnet, "payment.missing_range"), 120, 2), "the sum is reported")
        statuses = {devnet.call_member(PAYEE, "POST", "/v1/receipts", receipt)[0] for receipt in receipts}
        require_value(statuses <= {202}, f"the imports have the HTTP statuses {statuses}")
        time.sleep(2)
        devnet.run_command("resume", "--node", PAYER)
        has_details = wait_until(lambda: count_events(devnet, "payment.details_received") == PAYMENT_COUNT, 60, 2)
        require_value(has_details, "all details arrive")
        baseline, duration = measure_page(devnet, PAYER), measure_page(devnet, PAYEE)
        if duration > max(2, 20 * baseline):
            return f"one page of a search took {duration:.1f} s at the payee, and {baseline:.2f} s at the payer"
        return None


run_reproduction(reproduce_bug)

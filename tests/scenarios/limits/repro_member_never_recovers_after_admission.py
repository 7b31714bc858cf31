# fixed:
"""After an admission, a member with a full log of failed ids can never recover from the loss of its disk.

The admission lowers the capacity of that log. An id that fails before the admission, and is copied after it, evicts
an entry at the owner but not at the other members. Their copies then no longer match the owner's tag. Here the owner
is cut off during the admission, and cancels one id.
Two founders leave first, so that the network reaches 33 accounts without exceeding 31 members.

--control: 31,000 refused payments instead of 33,000, which is below the capacity after the admission.
"""

import time

from limits_support import *

FAILURE_COUNT = 31_000 if IS_CONTROL else 33_000
RECOVERY_TIMEOUT_SECONDS = 100


def run_checked(devnet, *arguments):
    result = devnet.run_command(*arguments)
    require_value(result.returncode == 0, f"{arguments}: {result.stderr[-500:]}")


def reproduce_bug():
    with start_devnet("--members", 31, "--replicas", 1, "--block-interval", "500ms") as devnet:
        for member in (30, 29):
            run_checked(devnet, "remove-member", "--member", member)
            run_checked(devnet, "kill", "--node", member)
        run_checked(devnet, "add-member")
        rows = [build_payment(1, 10**15, on_insufficient_funds="refuse") for _ in range(FAILURE_COUNT)]
        counts = submit_rows(devnet, 0, rows, "?wait=60s")
        require_value(counts == {"refused": FAILURE_COUNT}, f"the unfunded payments: {counts}")
        run_checked(devnet, "partition", "--side", "0")
        time.sleep(2)
        status, _ = devnet.call_member(0, "POST", "/v1/payments/unused-id/cancel", timeout=0)
        require_value(status == 503, f"the cancellation without a quorum has the HTTP status {status}")
        print_log(f"member-0 has had {FAILURE_COUNT} refused payments, and has cancelled an id while it is cut off")

        run_checked(devnet, "add-member")
        run_checked(devnet, "heal")
        status, _ = devnet.call_member(0, "POST", "/v1/payments/unused-id/cancel")
        require_value(status == 404, f"the cancellation has the HTTP status {status}")
        status, _ = devnet.call_member(0, "POST", "/v1/payments?wait=30s", build_payment(1))
        require_value(status == 201, f"the payment after the admission has the HTTP status {status}")
        time.sleep(3)
        print_log("a firm has joined; member-0 loses its disk")

        run_checked(devnet, "wipe", "--node", "0")
        devnet.run_command("restart", "--node", "0")
        start = time.time()
        status, answer = devnet.call_member(0, "POST", "/v1/payments", build_payment(1), RECOVERY_TIMEOUT_SECONDS)
        print_log(f"after {time.time() - start:.0f} s:", status, answer.get("detail") or answer.get("status"))
        print_log("bans of honest members:", devnet.count_log_lines(0, "ignoring a faulty member"))
        print_log([line[28:] for line in devnet.read_log(0, 0).splitlines() if "faulty member" in line][-1:])
        if status not in (201, 202):
            return f"member-0 accepts no payment {RECOVERY_TIMEOUT_SECONDS} s after its restart, with every other member up"
        return None


run_reproduction(reproduce_bug)

"""A dry run exits with 0 and says "every id was submitted before" of a new row whose payee has left.

--control keeps the payee.
"""

import time

from payment_run_support import IS_CONTROL, create_id, run_check


def list_failures(devnet):
    if not IS_CONTROL:
        devnet.run_command("devnet", "remove-member", "--directory", devnet.root_directory / "net", "--member", "3")
        time.sleep(2)
    payment_id = create_id()
    result = devnet.pay_file(f"id,payee,amount,invoice\n{payment_id},member-3,100.00,4711\n", "--dry-run")
    assert devnet.find_payment(payment_id) is None
    if "submitted before" in result.stdout:
        yield f"{payment_id} was never submitted, but the preview is {result.stdout.strip()!r}, with exit status {result.returncode}"


run_check(list_failures)

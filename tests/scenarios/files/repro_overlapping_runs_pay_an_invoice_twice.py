# open:
"""Two payment runs that overlap in time both pay one invoice, under two ids, without a warning.

First one run waits at its question while another pays the invoice. Then pairs of runs with --yes start together.
--control starts each second run after the first has ended.
"""

import concurrent.futures

from payment_run_support import IS_CONTROL, create_id, run_check

PAIR_COUNT = 5


def build_file(invoice):
    return f"id,payee,amount,invoice\n{create_id()},member-1,770.00,{invoice}\n"


def count_payments(devnet, invoice):
    payments = devnet.call_api("/v1/payments?direction=outgoing&limit=1000")["data"]
    return sum(payment.get("invoice") == invoice and payment["status"] in ("saved", "settled") for payment in payments)


def list_failures(devnet):
    def answer_question(output):
        if not count_payments(devnet, "A-4100"):
            devnet.pay_valid_file(build_file("A-4100"))
        return "n" if "warning" in output else "y"

    if IS_CONTROL:
        devnet.pay_valid_file(build_file("A-4100"))
    output = devnet.pay_on_terminal(build_file("A-4100"), answer_question)
    assert "[y/N]" in output, output
    if count_payments(devnet, "A-4100") > 1:
        yield "a run that was confirmed on a terminal paid A-4100 again, without a warning"
    for index in range(PAIR_COUNT):
        invoice = f"A-420{index}"
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            results = list(executor.map(devnet.pay_file, [build_file(invoice), build_file(invoice)]))
        if count_payments(devnet, invoice) > 1:
            yield f"two runs with --yes both paid {invoice}, with exit statuses {[it.returncode for it in results]}"


run_check(list_failures)

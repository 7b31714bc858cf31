# fixed:
"""An atomic run says that a cancelled row "will not be paid again", leaves it out of its total, and then pays it.

A clerk whose token has max_payment cancels the unused id of that row, and pays its invoice under another id. The run
therefore also pays that invoice twice without a warning. --control cancels with an unlimited token.
"""

import json

from payment_run_support import IS_CONTROL, create_id, run_check


def list_failures(devnet):
    policy = {"name": "clerk", "permissions": ["read", "pay"]} | ({} if IS_CONTROL else {"max_payment_minor": "10000"})
    clerk_token = devnet.call_api("/v1/tokens", policy)["token"]
    cancelled_id = create_id()
    result = devnet.run_command("cancel", "--id", cancelled_id, is_success_required=False, KUPARI_TOKEN=clerk_token)
    assert "404" in result.stderr, result.stderr
    replacement = ["--payee", "member-1", "--amount", "50.00", "--invoice", "A-4711"]
    devnet.run_command("pay", *replacement, KUPARI_TOKEN=clerk_token)

    text = f"id,payee,amount,invoice\n{cancelled_id},member-1,50.00,A-4711\n{create_id()},member-2,5000.00,B-88\n"
    dry_run = devnet.pay_file(text, "--atomic", "--dry-run", "--json")
    preview_minor = int(json.loads(dry_run.stdout)["new_minor"]) if dry_run.returncode == 0 else 0
    result = devnet.pay_file(text, "--atomic")
    print(result.stderr + result.stdout)
    if result.paid_minor != preview_minor:
        yield f"the preview has new_minor {preview_minor}, and the run paid {result.paid_minor}"
    payment = devnet.find_payment(cancelled_id)
    if payment and payment["status"] in ("saved", "settled"):
        yield f"invoice A-4711 is paid twice, and the run exits with {result.returncode}"


run_check(list_failures)

# fixed:
"""`kupari approve --result-file` must say that payments are suspended, and must not report one as approved that was
cancelled while its question was open.
"""

from payment_run_support import create_id, run_check


def list_failures(devnet):
    policy = {"name": "clerk", "permissions": ["read", "pay"], "approval_above_minor": "1"}
    token, ids = devnet.call_api("/v1/tokens", policy)["token"], [create_id(), create_id()]
    path = devnet.root_directory / "result.csv"
    text = f"id,payee,amount,invoice\n{ids[0]},member-1,10.00,4711\n{ids[1]},member-2,20.00,5088\n"
    assert devnet.pay_file(text, "--wait", "0s", "--result-file", path, KUPARI_TOKEN=token).returncode == 0
    devnet.run_command("tokens", "revoke", "--name", "clerk")

    def cancel_and_confirm(_output):
        devnet.run_command("cancel", "--id", ids[0])
        return "yes"

    output = devnet.run_on_terminal(["approve", "--result-file", path], cancel_and_confirm)
    assert "not confirmed" not in output, output
    if "approved 2 payments" in output or "2 payments are suspended" not in output:
        yield f"the command printed {output!r}"
    output = devnet.run_on_terminal(["approve", "--result-file", path], lambda _: "yes")
    if "approved 1 payments, total 20.00" not in output:
        yield f"its repeat printed {output!r}"


run_check(list_failures)

"""A `high` payment that a confirmed deposit covers is refused, because a later `normal` one is paid before it.

It lacks funds only because of a reservation, so it starts no funds check and blocks nothing. The member's link to the
ledger is closed for about 3 s, so it learns of the deposit late. `--control` omits the first unfunded payment, and with
it the reservation.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster()
    node = cluster.members[0][0]
    proxy = create_ledger_proxy(cluster, [node])
    with cluster:
        submit_saved_payment(cluster.members[2][0], "warm-up", "member-3", 1)
        config_file = os.path.join(cluster.root_directory, "deposit.toml")
        set_config_values(node.config_file, config_file, ledger_url=f"http://127.0.0.1:{cluster.ledger.port}")
        proxy.mode = "close"
        result = cluster.run_command("deposit", "--config", config_file, "--id", "top-up", "--amount", "200.00")
        require_value(result.returncode == 0, f"deposit: {result.stderr}")
        require_value(get_saved_balance(node) == DEPOSIT, "the member has not seen the deposit")
        if not IS_CONTROL:
            node.submit_payment("unfunded", "member-1", 100 * DEPOSIT, priority="low", on_insufficient_funds="refuse")
        node.submit_payment("rent", "member-1", 60000, wait=1, priority="low")
        response = node.submit_payment("tax", "member-2", 50000, priority="high", on_insufficient_funds="refuse")
        require_value(response.status == 202, "tax is accepted")
        node.submit_payment("fuel", "member-3", 30000, wait=1)
        require_value(node.get_payment_status("tax") == "queued", "tax is undecided")
        require_value(IS_CONTROL or node.get_payment_status("rent") == "queued", "rent is blocked")
        proxy.mode = "forward"
        require_value(wait_until(lambda: node.get_payment_status("tax") not in ("queued", "pending"), 30), "tax ends")
        statuses = {payment_id: node.get_payment_status(payment_id) for payment_id in ("rent", "tax", "fuel")}
        print_log(statuses)
        if statuses["tax"] == "refused" and statuses["fuel"] in PAID_STATUSES:
            return f"1200.00 covered rent (600.00) and tax (500.00) before fuel (300.00) was submitted: {statuses}"


run_reproduction(lambda: retry_setup(reproduce_bug))

"""After a restore, the console keeps promising to pay a queued payment for which the node answers 404.

The page polls the payment every second and discards every error. `--control` restarts the node with its own disk.
"""

from support.browser import start_browser
from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster, start_browser(cluster) as page:
        node = cluster.members[0][0]
        backup_directory = create_backup(cluster, node)
        page.open_console(get_url(node))
        page.submit_token(node.token)
        page.fill_payment_form(payee="member-1", amount="1500.00", id="invoice")
        page.focus_element("#pay-policy")
        page.press_keys("q")
        require_value("24 hours" in page.open_review(), "the review shows the policy")
        page.activate_element("#dialog button.primary")
        is_shown_as_queued = lambda: "It is paid as soon as there are enough funds" in page.get_text("#pay-outcome")
        require_value(wait_until(is_shown_as_queued, 15), "the console shows the queued payment")
        kill_member(cluster, 0)
        start_member(cluster, 0) if IS_CONTROL else restore_member(cluster, 0, backup_directory)
        submit_saved_payment(cluster.members[2][0], "funds", "member-0", 60000)
        if not wait_until(lambda: not is_shown_as_queued(), 15):
            status = node.get_payment_status("invoice")
            return f"the node says {status}, and the page says {page.get_text('#application')!r}"


run_reproduction(reproduce_bug)

"""After a restore, an older page of the console's payment list repeats a cursor that gets 410.

`--control` restarts the node with its own disk.
"""

from support.browser import start_browser
from support.client_calls import *

PAYMENT_COUNT = 55


def reproduce_bug():
    with create_cluster() as cluster, start_browser(cluster) as page:
        node = cluster.members[0][0]
        backup_directory = create_backup(cluster, node)
        for index in range(PAYMENT_COUNT):
            submit_saved_payment(node, f"payment-{index}", "member-1", 1)
        page.open_console(get_url(node) + "/console/#payments")
        page.submit_token(node.token)
        page.activate_element("#search-results > .actions > button:last-child")
        get_message = lambda: page.get_text("#search-results [role=status]")
        require_value(wait_until(lambda: get_message() == "Page 2", 10), "the second page is open")
        kill_member(cluster, 0)
        require_value(wait_until(lambda: "could not be loaded" in get_message(), 15), "a refresh fails")
        start_member(cluster, 0) if IS_CONTROL else restore_member(cluster, 0, backup_directory)
        require_value(wait_until(lambda: node.call_api("GET", "/v1/payments").status == 200, 20), "searches work")
        if not wait_until(lambda: get_message().startswith("Page"), 20):
            return f"the node answers searches, but the list says {get_message()!r}"


run_reproduction(reproduce_bug)

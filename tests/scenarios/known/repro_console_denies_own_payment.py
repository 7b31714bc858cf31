"""The console says "nothing more was paid" about the payment that it has just made.

The node that holds the request is killed, and the shipped proxy repeats the request on a sibling. That answer has
`Idempotent-Replayed: true`. Two other members are paused for a second, so that the request is open at the kill.
`--haproxy` replaces nginx. `--control` kills no node.
"""

from support.browser import start_browser
from support.client_calls import *
from support.clients import start_proxy


def create_recording_proxy(node, submission_nodes):
    """Returns a TCP proxy to `node` that appends `node` to `submission_nodes` for each submission."""
    proxy = Proxy(f"127.0.0.1:{node.port}")
    proxy.request_filter = lambda data: submission_nodes.append(node) if b"POST /v1/payments?" in data else None
    proxy.port = int(proxy.url.rstrip("/").rsplit(":", 1)[1])
    return proxy


def reproduce_bug():
    kind = "haproxy-shipped" if "--haproxy" in sys.argv else "nginx-shipped"
    with create_cluster(replica_count=3) as cluster, start_browser(cluster) as page:
        nodes, submission_nodes = cluster.members[0], []
        submit_saved_payment(nodes[0], "leg-1", "member-1", 5000, invoice="INV-7", leg="1")
        upstreams = [create_recording_proxy(node, submission_nodes) for node in nodes]
        with start_proxy(cluster, upstreams, kind) as url:
            page.open_console(url)
            page.submit_token(nodes[0].token)
            page.fill_payment_form(payee="member-1", amount="50.00", invoice="INV-7", leg="2")
            require_value("The earlier payment" in page.open_review(), "the review shows the first leg")
            page.activate_element("#dialog input[type=checkbox]")
            endorsers = cluster.members[2] + cluster.members[3]
            for node in endorsers:
                node.pause()
            page.activate_element("#dialog button.primary")
            has_pending = lambda: nodes[0].call_api("GET", "/v1/balance").body.get("pending_out_minor") == "5000"
            require_value(wait_until(has_pending, 2), "the payment is pending")
            if not IS_CONTROL:
                submission_nodes[0].kill()
            for node in endorsers:
                node.resume()
            require_value(wait_until(lambda: page.is_visible("#pay-outcome button"), 25), "the request has ended")
            require_value("may have been made" not in page.get_text("#pay-outcome"), "a sibling answers the repeat")
            require_value(wait_until(lambda: "Paid and final" in page.get_text("#pay-outcome"), 25), "it is saved")
            print_log("outcome:", page.get_text("#pay-outcome"))
            payee = cluster.members[1][0]
            require_value(wait_until(lambda: len(list_received_ids(payee)) == 2, 10), "the payee has both payments")
            title = page.get_text("#pay-outcome h2")
            if "nothing more was paid" in title:
                return f"one confirmation paid 50.00 more, and the console says {title!r}"


run_reproduction(lambda: retry_setup(reproduce_bug))

# open: --overlapping-runs
# open: --approval
# fixed: --approval --command
"""On a network of KUPARI_MAIN_BINARY, which has format version 8, the new command line pays more than its user agreed to.

--overlapping-runs pays an invoice in a second run, while a proxy delays the request of a first one with that invoice.
--approval approves one row of an atomic request through the API, or with --command through `kupari approve`.
"""

from support.client_calls import *

BINARY = os.path.abspath(os.environ["KUPARI_BINARY"])


def overlap_runs(cluster, node):
    def pay_invoice(payment_id, *options):
        path = write_file(cluster, f"{payment_id}.csv", f"id,payee,amount,invoice\n{payment_id},member-1,0.05,A-41\n")
        return run_client(cluster, [node], "pay", "--yes", "--file", path, *options, binary=BINARY)

    def delay_submission(data):
        if b"POST /v1/payments/bulk" in data and not second_results:
            second_results.append(pay_invoice("second"))

    proxy, second_results = Proxy(get_url(node)), []
    proxy.request_filter = delay_submission
    result = pay_invoice("first", "--url", proxy.url)
    require_value(second_results and second_results[0].returncode == 0, f"the second run pays: {second_results}")
    return "both runs paid the invoice" if result.returncode == 0 else None


def approve_one_row(cluster, node):
    rules = {"name": "clerk", "permissions": ["pay"], "approval_above_minor": "1"}
    admin_token, node.token = node.token, node.call_api("POST", "/v1/tokens", rules, 30).body.get("token")
    require_value(node.token, "the token is created")
    rows = [{"id": name, "payee": "member-1", "amount_minor": it} for name, it in [("large", "900"), ("small", "2")]]
    require_value(node.call_api("POST", "/v1/payments/bulk?atomic=true", rows, 30).status == 200, "they are queued")
    node.token = admin_token
    if "--command" in sys.argv:
        print(run_client(cluster, [node], "approve", "--id", "small", "--yes", binary=BINARY).stderr)
    else:
        node.call_api("POST", "/v1/payments/small/approve", timeout=30)
    response = node.call_api("GET", "/v1/payments/large", timeout=30)
    require_value(response.status == 200, "the node answers")
    return None if response.body.get("waiting_on") == "approval" else "the approval of 0.02 has covered 9.00 too"


def reproduce_bug():
    with Cluster(os.environ["KUPARI_MAIN_BINARY"], options=["--replicas", "1"]) as cluster:
        return (approve_one_row if "--approval" in sys.argv else overlap_runs)(cluster, cluster.nodes[0])


run_reproduction(reproduce_bug)

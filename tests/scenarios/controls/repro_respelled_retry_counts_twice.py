# fixed:
"""After a restore, a token's retry of a forgotten payment in another Unicode spelling must count once toward its daily limit.

The payee is offline during the restore and no receipt backup has the id, so the retry precedes the recovery.
With --control, the retry has the same spelling.
"""

import unicodedata

from access_steps import *
from support.prelude import get_member_status

SPELLINGS = [unicodedata.normalize(form, "lähetys-1") for form in ("NFC", "NFD")]


def reproduce_bug():
    with create_cluster(member_count=7).disable_receipt_backup() as cluster:
        node, payee_node = cluster.members[0][0], cluster.members[1][0]
        token = create_token(node, "erp", ["read", "pay"], max_daily_minor="1000")
        backup_directory = create_backup(cluster, node)
        for payment in (build_payment(SPELLINGS[0], "member-1", 400), build_payment("later", "member-1", 1)):
            require_value(call_api(node, token, "POST", "/v1/payments?wait=30s", payment).status == 201, "it is saved")
        require_value(wait_until(lambda: "later" in str(payee_node.read_feed()), 30), "the payee has the ids")
        payee_node.kill()
        restore_node(cluster, node, backup_directory)
        node.start()
        require_value(wait_until(lambda: get_member_status(node).get("accepting"), 60), "the member accepts payments")
        retry = build_payment(SPELLINGS[not IS_CONTROL], "member-1", 400)
        response = call_api(node, token, "POST", "/v1/payments", retry)
        require_value(response.body.get("waiting_on") == "recovery", f"the retry waits on recovery, got {response}")
        payee_node.start()
        require_value(wait_until_paid(node, "later", 60), "the payments are recovered")
        response = call_api(node, token, "POST", "/v1/payments", build_payment("rest", "member-2", 599))
        require_value(response.status in (201, 202, 403), f"the payment has a definite answer, got {response}")
        if response.status == 403:
            return f"a token that has paid 401 of 1000 cannot pay 599: {response.body['detail']}"


run_reproduction(reproduce_bug)

"""After a loss of all disks, the unchanged repeat of an executed atomic release gets the permanent 409 `atomic_mismatch`.

--control restarts the member with its disk.
"""

from support.founded_network import IS_CONTROL, Network, require_value, run_reproduction, wait_until

RELEASE_PATH = "/v1/payments/first/release?atomic_total_minor=300"


def reproduce_bug():
    with Network() as network:
        payer = network[0].nodes[0]
        rows = [
            {"id": "first", "payee": "m1", "amount_minor": "100", "hold": True},
            {"id": "second", "payee": "m2", "amount_minor": "200", "hold": True},
        ]
        payer.call_api("POST", "/v1/payments/bulk?atomic=true", {"payments": rows})
        require_value(wait_until(lambda: payer.call_api("POST", RELEASE_PATH)[0] == 200, 10), "the holds are released")
        is_saved = lambda: all(payer.get_payment(it["id"])[1].get("status") in ("saved", "settled") for it in rows)
        require_value(wait_until(is_saved, 10), "both payments are saved")

        payer.kill() if IS_CONTROL else payer.wipe()
        payer.start()
        network[0].require_ready(30)
        require_value(wait_until(is_saved, 10), "both payments are saved after the restart")
        http_status, body = payer.call_api("POST", RELEASE_PATH)
        require_value(http_status in (200, 409), f"the repeat is answered: {body}")
        return f"the repeat gets 409 {body['code']}: {body['detail']}" if http_status == 409 else None


run_reproduction(reproduce_bug)

"""Clients that use every member's API at random, and record each request and answer."""

import collections
import hashlib
import http.client
import itertools
import json
import os
import random
import threading
import time
import traceback

from support.fault_cluster import SetupError, format_time, require_value, wait_until
from support.record_checker import FAILED, FINAL

OPENING_DEPOSIT = 2_000_000
MEAN_REQUEST_INTERVAL = 0.2
MAX_BULK_ROWS = 100
WITHDRAWAL_SHARE = 0.03


class Workload:
    """The clients of every member. Each request goes to a random node, and every answer is recorded."""

    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.is_stopped, self.is_paying = cluster, seed, False, True
        member_count = len(cluster.members)
        self.record = {
            "member_count": member_count,
            "opening_deposit": OPENING_DEPOSIT,
            "payments": {},
            "observations": [],
            "pages": [],
            "balances": [],
            "searches": [],
            "statements": [],
            "receipts": [],
            "accounts": [],
            "deposits": [],
            "violations": [],
            "rollbacks": [],
            "disk_losses": [],
            "ledger_loss_time": None,
            "closings": {},
            "request_counts": collections.Counter(),
            "fault_counts": collections.Counter(),
        }
        self.recent = [collections.deque(maxlen=40) for _ in range(member_count)]
        self.all_ids = [[] for _ in range(member_count)]
        self.unfinished = [{} for _ in range(member_count)]
        # Held while a client talks to the ledger directly.
        self.deposit_lock, self.ledger_read_lock = threading.Lock(), threading.Lock()
        self.id_counter, self.threads = itertools.count(), []
        for member in range(member_count):
            for target in (
                [self.submit_new] * 2 + [self.revisit_payment] * 2 + [self.finish_payments, self.observe_member]
            ):
                self.start_loop(target, member)
            self.start_loop(self.poll_feed, member, {"cursor": ""})
            self.start_loop(self.stream_feed, member, {"cursor": ""})
        self.start_loop(self.submit_deposit)
        self.start_loop(self.observe_ledger)

    def start_loop(self, target, *arguments):
        generator = random.Random(f"{self.seed}-{len(self.threads)}")

        def run_loop():
            while not self.is_stopped:
                try:
                    time.sleep(target(generator, *arguments) or 0)
                except Exception:
                    self.add_violation("exception", traceback.format_exc())
                    time.sleep(1)

        self.threads.append(threading.Thread(target=run_loop, daemon=True))
        self.threads[-1].start()

    def add_violation(self, kind, detail):
        self.record["violations"].append((kind, detail))

    def call_member(self, generator, member, kind, method, path, body=None, timeout=None, node=None):
        nodes = self.cluster.members[member]
        node = node or generator.choice(
            [node for node in nodes if node.process and (not node.is_paused or generator.random() < 0.2)] or nodes
        )
        response = node.call_api(method, path, body, timeout or generator.choice([0.3, 1, 1, 3, 6]))
        self.record["request_counts"][kind, response.status] += 1
        if response.status >= 400:
            problem = response.body
            if response.status not in (404, 409, 410, 429, 503):
                self.add_violation("unexpected status", (node.name, path, problem, format_time(response.end)))
            elif not problem.get("request_id") or problem.get("retryable") and not response.headers.get("Retry-After"):
                self.add_violation("incomplete problem", (node.name, path, problem))
        return node, response

    def create_payment(self, generator, member):
        member_count, now = len(self.cluster.members), time.time()
        payment_id = f"p{member}-{next(self.id_counter)}"
        payee = f"member-{(member + generator.randrange(1, member_count)) % member_count}"
        body = {
            "id": payment_id,
            "payee": "ledger" if generator.random() < WITHDRAWAL_SHARE else payee,
            "amount_minor": str(generator.randint(1, 3000)),
            "reference": "r" + payment_id,
            "shipment": f"s{int(now) // 3}",
            "allow_closed_payee": True,
        }
        draw = generator.random()
        if draw < 0.06:
            body.update(
                amount_minor=str(10**12 + generator.randrange(1000)),
                expires_at=format_time(now + generator.uniform(0, 8)),
            )
        elif draw < 0.12 and body["payee"] != "ledger":
            body.update(amount_minor=str(generator.randint(OPENING_DEPOSIT // 4, 2 * OPENING_DEPOSIT)))
            body.update(
                generator.choice(
                    [{"on_insufficient_funds": "refuse"}, {"expires_at": format_time(now + generator.uniform(0, 8))}]
                )
            )
        elif draw < 0.3:
            due_time = now + generator.uniform(0, 8)
            body.update(process_after=format_time(due_time))
            if generator.random() < 0.4:
                body.update(expires_at=format_time(due_time + generator.uniform(0.01, 2)))
        elif draw < 0.36:
            body.update(expires_at=format_time(now + generator.uniform(0, 1)))
        if generator.random() < 0.2:
            body.update(
                priority=generator.choice(["high", "low"]),
                metadata={"key": "m" * generator.randrange(1000)},
                memo="n" * 140,
            )
        payment = {"member": member, "bodies": [body], "created": now, "cancel_time": None, "confirm_times": []}
        self.record["payments"][payment_id] = self.unfinished[member][payment_id] = payment
        self.recent[member].append(payment_id)
        self.all_ids[member].append(payment_id)
        return body

    def add_observation(self, node, response, kind, payment_id, view, sent=None, is_replayed=None):
        """`view` is a payment, or a problem."""
        status = view["code"] if "code" in view else view["status"]
        self.record["observations"].append(
            {
                "id": payment_id,
                "kind": kind,
                "node": node.name,
                "start": response.start,
                "end": response.end,
                "http_status": response.status,
                "status": status,
                "view": view,
                "sent": sent,
                "is_replayed": is_replayed,
            }
        )
        if (
            status in FINAL
            or kind == "cancel"
            and (status == "not_found" or status == "not_cancellable" and "pending" not in view["detail"])
        ):
            self.unfinished[node.member].pop(payment_id, None)

    def submit_bodies(self, generator, member, bodies, wait=None):
        wait = generator.choice([0, 0, 0, 0, 0, 1]) if wait is None else wait
        if len(bodies) == 1:
            node, response = self.call_member(
                generator, member, "submit", "POST", f"/v1/payments?wait={wait}s", bodies[0]
            )
            if response.status in (200, 201, 202, 409):
                self.add_observation(
                    node,
                    response,
                    "submit",
                    bodies[0]["id"],
                    response.body,
                    bodies[0],
                    response.headers.get("Idempotent-Replayed") == "true",
                )
                return [response.body]
            return []
        node, response = self.call_member(generator, member, "bulk", "POST", f"/v1/payments/bulk?wait={wait}s", bodies)
        if not 200 <= response.status < 300:
            return []
        if len(response.body["data"]) != len(bodies):
            self.add_violation("row count", (node.name, len(bodies)))
        for body, row in zip(bodies, response.body["data"]):
            self.add_observation(node, response, "bulk", body["id"], row.get("error", row), body, row.get("replayed"))
        return response.body["data"]

    def submit_new(self, generator, member):
        if not self.is_paying:
            return 0.2
        row_count = generator.choices([1, 5, 30, MAX_BULK_ROWS], [80, 16, 3.7, 0.3])[0]
        bodies = [self.create_payment(generator, member) for _ in range(row_count)]
        self.submit_bodies(generator, member, bodies + bodies[: row_count > 1])
        return generator.expovariate(1 / MEAN_REQUEST_INTERVAL)

    def revisit_payment(self, generator, member):
        """Repeats, changes, cancels or reads a payment, often while its first submission is in flight."""
        if not self.recent[member] or not self.is_paying:
            return 0.2
        draw = generator.random()
        payment_id = (
            self.recent[member][-1]
            if draw < 0.4
            else generator.choice(self.recent[member] if draw < 0.7 else self.all_ids[member][-1500:])
        )
        payment, draw = self.record["payments"][payment_id], generator.random()
        if draw < 0.35:
            self.submit_bodies(generator, member, payment["bodies"][:1])
        elif draw < 0.4 and not payment["confirm_times"]:
            if len(payment["bodies"]) == 1:
                first = payment["bodies"][0]
                payees = [
                    f"member-{index}"
                    for index in range(len(self.cluster.members))
                    if index != member and f"member-{index}" != first["payee"]
                ]
                change = generator.choice(
                    [{"amount_minor": str(int(first["amount_minor"]) + 1)}, {"payee": generator.choice(payees)}]
                )
                payment["bodies"].append({**first, **change})
            self.submit_bodies(generator, member, payment["bodies"][1:2])
        else:
            kind, method, suffix = (
                ("cancel", "POST", "/cancel") if draw < 0.6 and not payment["confirm_times"] else ("get", "GET", "")
            )
            if kind == "cancel":
                payment["cancel_time"] = payment["cancel_time"] or time.time()
            node, response = self.call_member(generator, member, kind, method, f"/v1/payments/{payment_id}{suffix}")
            if response.status in (200, 404, 409):
                self.add_observation(node, response, kind, payment_id, response.body)
            if response.status == 200 and response.body["status"] in ("saved", "settled") and generator.random() < 0.3:
                node, receipt = self.call_member(
                    generator, member, "receipt", "GET", f"/v1/receipts/member-{member}/{response.body['sequence']}"
                )
                if receipt.status in (200, 404):
                    receipt.body.pop("proof", None)
                    self.record["receipts"].append(
                        {
                            "member": member,
                            "start": response.start,
                            "end": receipt.end,
                            "view": response.body,
                            "receipt": receipt.body,
                        }
                    )
        return generator.expovariate(1.5 / MEAN_REQUEST_INTERVAL)

    def finish_payments(self, generator, member):
        """Follows docs/recovery.md: repeats unfinished payments, and confirms held ones that were never cancelled or changed."""
        payments = [
            payment for payment in list(self.unfinished[member].values()) if payment["created"] < time.time() - 3
        ]
        payments = generator.sample(payments, min(len(payments), 150 if self.is_paying else 1000))
        for row in (
            self.submit_bodies(generator, member, [payment["bodies"][0] for payment in payments], 0) if payments else []
        ):
            if (
                "error" in row and "payment_id" in row["error"]
            ):  # The changed request has this id, so it is cancelled below.
                row = {"id": row["error"]["payment_id"], "waiting_on": "confirmation"}
            if row.get("waiting_on") == "confirmation" and not self.is_stopped:
                payment = self.record["payments"][row["id"]]
                kind = "cancel" if payment["cancel_time"] or len(payment["bodies"]) > 1 else "confirm"
                if kind == "confirm":
                    if row["id"] not in self.unfinished[member]:
                        continue
                    payment["confirm_times"].append(time.time())
                else:
                    payment["cancel_time"] = payment["cancel_time"] or time.time()
                node, response = self.call_member(generator, member, kind, "POST", f"/v1/payments/{row['id']}/{kind}")
                if response.status not in (200, 404, 409):
                    break
                self.add_observation(node, response, kind, row["id"], response.body)
        return 1.5

    def add_page(self, node, reader, state, start, end, events, next_cursor):
        self.record["pages"].append(
            {
                "member": node.member,
                "node": node.name,
                "reader": reader,
                "start": start,
                "end": end,
                "after": state["cursor"],
                "previous_id": state.get("previous_id"),
                "events": events,
            }
        )
        state["cursor"] = next_cursor
        for event in events:
            state["previous_id"] = event["id"]
            if event["type"][8:] in FINAL:
                self.unfinished[node.member].pop(event["data"]["id"], None)

    def reset_cursor(self, node, state, start):
        if not any(member == node.member for member, _ in self.record["rollbacks"] + self.record["disk_losses"]):
            self.add_violation("410 without a disk loss", (node.name, state["cursor"], format_time(start)))
        state.update(cursor="", previous_id=None)

    def poll_feed(self, generator, member, state):
        path = f"/v1/events?after={state['cursor']}&limit={generator.choice([3, 100, 1000, 1000])}&wait={generator.choice([0, 0, 1])}s"
        node, response = self.call_member(generator, member, "events", "GET", path)
        if response.status == 200:
            self.add_page(
                node, "poll", state, response.start, response.end, response.body["data"], response.body["next_cursor"]
            )
        elif response.status == 410:
            self.reset_cursor(node, state, response.start)
        return generator.expovariate(1 / MEAN_REQUEST_INTERVAL)

    def stream_feed(self, generator, member, state):
        node, start = generator.choice(self.cluster.members[member]), time.time()
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=3)
        try:
            headers = {
                "Authorization": "Bearer " + node.token,
                **({"Last-Event-ID": state["cursor"]} if state["cursor"] else {}),
            }
            connection.request("GET", "/v1/events/stream", headers=headers)
            response, frame, deadline = connection.getresponse(), {}, start + generator.uniform(0.2, 8)
            self.record["request_counts"]["stream", response.status] += 1
            if response.status == 410:
                self.reset_cursor(node, state, start)
            elif response.status != 200:
                self.add_violation("stream status", (node.name, response.status))
            while response.status == 200 and time.time() < deadline and (line := response.readline()).endswith(b"\n"):
                if line.strip():
                    name, _, value = line.decode().partition(":")
                    frame[name] = value.strip()
                    continue
                if frame.get("event") == "error":
                    break
                if "data" in frame:
                    self.add_page(node, "stream", state, start, time.time(), [json.loads(frame["data"])], frame["id"])
                elif "id" in frame:
                    state["cursor"] = frame["id"]
                frame = {}
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        return 0.1

    def run_search(self, generator, member, filters, timeout=None, node=None):
        start, rows, cursor, failure_count = time.time(), [], "", 0
        query = "&".join(f"{name}={value}" for name, value in filters.items())
        while failure_count < 8:
            _, response = self.call_member(
                generator, member, "search", "GET", f"/v1/payments?{query}{cursor}", timeout=timeout, node=node
            )
            if response.status != 200:
                failure_count += 1
                time.sleep(0.2)
                continue
            rows += response.body["data"]
            if not response.body["next_cursor"]:
                return (
                    self.record["searches"].append(
                        {"member": member, "start": start, "end": response.end, "filters": filters, "rows": rows}
                    )
                    or True
                )
            cursor = "&cursor=" + response.body["next_cursor"]

    def export_statement(self, generator, member, number, node=None):
        node, response = self.call_member(
            generator, member, "statement", "GET", f"/v1/statements/{number}", timeout=node and 20, node=node
        )
        if response.status == 200 and "entries" in response.body:
            self.record["statements"].append(
                {
                    "member": member,
                    "node": node.name,
                    "number": number,
                    "start": response.start,
                    "end": response.end,
                    "digest": hashlib.sha256(response.raw).hexdigest(),
                    "body": response.body,
                }
            )
        elif response.status == 200:
            self.add_violation("truncated export", (node.name, number, response.raw[-100:]))
        return response

    def observe_member(self, generator, member):
        draw = generator.random()
        if draw < 0.7:
            node, response = self.call_member(generator, member, "balance", "GET", "/v1/balance")
            if response.status == 200:
                self.record["balances"].append(
                    {
                        "member": member,
                        "node": node.name,
                        "start": response.start,
                        "end": response.end,
                        "body": response.body,
                    }
                )
        elif draw < 0.8:
            now = time.time()
            filters = generator.choice(
                [
                    {"shipment": f"s{int(now - generator.uniform(0, 10)) // 3}"},
                    {"since": format_time(now - generator.uniform(0, 4))},
                    {"since": format_time(now - 12), "until": format_time(now - 9)},
                ]
            )
            filters.update(
                generator.choice(
                    [
                        {},
                        {},
                        {"direction": "outgoing"},
                        {"direction": "incoming"},
                        {"status": generator.choice(FAILED)},
                        {"counterparty": f"member-{(member + 1) % len(self.cluster.members)}"},
                    ]
                )
            )
            self.run_search(
                generator,
                member,
                dict(filters, order=generator.choice(["newest", "oldest"]), limit=generator.choice([15, 60, 1000])),
            )
        elif draw < 0.88 and self.recent[member]:
            self.run_search(generator, member, {"id": generator.choice(self.all_ids[member][-300:])})
        elif draw < 0.92:
            _, response = self.call_member(generator, member, "statements", "GET", "/v1/statements?limit=3")
            if response.status == 200 and response.body["data"]:
                number = generator.choice(response.body["data"])["number"]
                exported = self.export_statement(generator, member, number)
                if exported.status == 404 and not any(index == member for index, _ in self.record["rollbacks"]):
                    self.add_violation("listed statement is not found", (member, number, format_time(exported.end)))
        elif draw < 0.94:
            self.call_member(
                generator, member, "alert", "PUT", "/v1/balance/alert", {"low_below_minor": str(OPENING_DEPOSIT // 2)}
            )
        else:
            node, response = self.call_member(generator, member, "livez", "GET", "/livez")
            if response.status not in (0, 200):
                self.add_violation("livez fails", (node.name, response.body, format_time(response.end)))
        return generator.expovariate(1 / MEAN_REQUEST_INTERVAL)

    def submit_deposit(self, generator):
        deposits = self.record["deposits"]
        if not self.is_paying:
            return 0.2
        if not deposits or generator.random() < 0.6:
            deposits.append(
                {
                    "member": generator.randrange(len(self.cluster.members)),
                    "id": f"d{len(deposits)}",
                    "amount": generator.randint(1, 99999),
                    "is_confirmed": False,
                }
            )
        self.send_deposit(generator.choice(deposits[-3:]), 2)
        return 1

    def send_deposit(self, deposit, timeout):
        with self.deposit_lock:
            is_confirmed = self.cluster.submit_deposit(deposit["member"], deposit["amount"], deposit["id"], timeout)
        self.record["request_counts"]["deposit", 200 * is_confirmed] += 1
        deposit["is_confirmed"] |= is_confirmed

    def observe_ledger(self, _):
        with self.ledger_read_lock:
            response = self.cluster.ledger.call_api("GET", "/v1/accounts", timeout=1)
        if response.status == 200:
            self.record["accounts"].append(response.body)
        return 0.4


def collect_final_state(cluster, workload):
    """Waits for the queues to drain and for an unattended settlement, and then reads everything from every node."""
    record, generator = workload.record, random.Random(0)
    workload.is_paying = False
    time.sleep(3)
    for deposit in record["deposits"]:
        if not deposit["is_confirmed"]:
            workload.send_deposit(deposit, 10)

    def list_busy_members():
        busy_members = {}
        for member, nodes in enumerate(cluster.members):
            for row in nodes[0].call_api("GET", "/v1/payments?status=queued&limit=1000").body.get("data", []):
                if row["waiting_on"] == "confirmation" and row["id"] not in workload.unfinished[member]:
                    record["payments"][row["id"]]["cancel_time"] = (
                        record["payments"][row["id"]]["cancel_time"] or time.time()
                    )
                    node, response = workload.call_member(
                        generator, member, "cancel", "POST", f"/v1/payments/{row['id']}/cancel"
                    )
                    if response.status in (200, 404, 409):
                        workload.add_observation(node, response, "cancel", row["id"], response.body)
            balance = nodes[0].call_api("GET", "/v1/balance").body
            if workload.unfinished[member] or any(
                balance.get(name + "_minor") != "0"
                for name in ("queued", "pending_out", "saved_unsettled", "unreported")
            ):
                queue = nodes[0].call_api("GET", "/v1/payments?status=queued&limit=3").body.get("data")
                busy_members[member] = (
                    len(workload.unfinished[member]),
                    balance,
                    queue,
                    nodes[0].get_status().get("member_status"),
                )
                if queue and all(row["waiting_on"] == "funds" and int(row["amount_minor"]) < 4000 for row in queue):
                    record["deposits"].append(
                        {
                            "member": member,
                            "id": f"d{len(record['deposits'])}",
                            "amount": OPENING_DEPOSIT,
                            "is_confirmed": False,
                        }
                    )
                    workload.send_deposit(record["deposits"][-1], 10)
        return busy_members

    if not wait_until(lambda: not list_busy_members(), 150, 0.5):
        record["violations"].append(("not drained and settled 150 s after the load", list_busy_members()))
    time.sleep(7)
    workload.is_stopped = True
    for thread in workload.threads:
        thread.join(15)
    # No client repeats an id any more. Searches get 503 until forgotten payments are reconciled.
    for member, nodes in enumerate(cluster.members):
        status = require_value(wait_until(lambda: nodes[0].get_status().get("member_status"), 30), "a member answers")
        for payee in {lost_range["payee"] for lost_range in status["unrecovered"]}:
            options = ["--directory", os.path.join(cluster.root_directory, "net"), "--member", str(member)]
            result = cluster.run_command("reconcile", *options, "--payee", payee, "--yes")
            require_value(result.returncode == 0, f"reconcile: {result.stderr}")
    record["final_time"] = time.time()
    record["feeds"] = [[node.read_feed() or node.read_feed() for node in nodes] for nodes in cluster.members]
    if any(feed is None for feeds in record["feeds"] for feed in feeds):
        raise SetupError("a node does not serve its feed")
    record["final_accounts"] = cluster.ledger.call_api("GET", "/v1/accounts").body
    record["next_event_ids"] = {}
    for member, nodes in enumerate(cluster.members):
        for node in nodes:
            if not workload.run_search(
                generator, member, {"order": generator.choice(["newest", "oldest"]), "limit": 1000}, 10, node
            ):
                record["violations"].append(("final search fails", node.name))
            for event in record["feeds"][member][0]:
                if (
                    event["type"] == "statement.created"
                    and (response := workload.export_statement(generator, member, event["data"]["number"], node)).status
                    != 200
                ):
                    record["violations"].append(("final export fails", (node.name, response.body)))
        for cursor in {balance["body"]["cursor"] for balance in record["balances"] if balance["member"] == member}:
            response = generator.choice(nodes).call_api("GET", f"/v1/events?limit=1&after={cursor}")
            if response.status in (200, 410):
                record["next_event_ids"][member, cursor] = (
                    "unknown"
                    if response.status == 410
                    else next((event["id"] for event in response.body["data"]), None)
                )

"""Restores the ledger repeatedly under load, with random closings, outages and member restores, and checks the record."""

import collections
import random

from support.restore import *

SEED, MEMBER_COUNT = get_option("--seed", 1), get_option("--members", 4)
SIGNS = {
    "payment.received": 1,
    "payment.missing_range": 1,
    "payment.saved": -1,
    "payment.unrecovered_range": -1,
    "account.deposited": 1,
    "account.released": -1,
    "account.deposit_reverted": -1,
    "account.release_reverted": 1,
}


def reproduce_bug():
    rng, start = random.Random(SEED), time.time()

    def log(*values):
        print(f"{time.time() - start:5.1f}", *values)

    with Network(
        MEMBER_COUNT, rng.choice([2, 3]) if MEMBER_COUNT < 7 else 2, "250ms", "3s", rng.choice(["1s", "3s"]), "60s"
    ) as network:
        members, sent, saved, stop = range(MEMBER_COUNT), {}, set(), threading.Event()
        credits, deposits, closed, restored, offline = {}, {}, set(), set(), set()

        def run_load(payer):
            local = random.Random(payer)
            for index in range(100000):
                if stop.wait(0.02):
                    return
                payee = local.choice([m for m in members if m != payer] * 8 + ["ledger"])
                key, amount = f"p{payer}-{index}", local.randint(1, 300)
                sent[key] = (payer, payee, amount)
                response = local.choice(network.members[payer]).submit_payment(
                    key, payee if payee == "ledger" else f"member-{payee}", amount, wait=1
                )
                if response.status == 201:
                    saved.add(key)
                elif response.status != 202:
                    stop.wait(0.1)

        threads = [threading.Thread(target=run_load, args=(m,), daemon=True) for m in members]
        for thread in threads:
            thread.start()

        def connect_ledger():
            network.set_ledger_link([m for m in members if m or not unlinked], True)

        unlinked = [0] if SEED >= 100 and SEED % 2 else []
        network.set_ledger_link(unlinked, False)

        def start_all():
            offline.clear()
            connect_ledger()
            network.partition_members()
            for node in network.nodes:
                node.start()

        def restore():
            result = network.restore_ledger(*(["--members", "2"] if SEED >= 100 else []), timeout=15)
            if not result:
                log("restore timed out; starting all")
                start_all()
                result = network.restore_ledger(timeout=25)
            require_value(result and result.returncode == 0, f"restore: {result and result.stderr[-400:]}")
            log("restored", result.stdout.replace("\n", " / "))
            network.ledger.start()

        def wait_with_ledger(seconds):
            for _ in range(4):
                if not wait_until(lambda: has_exited(network.ledger), seconds):
                    return
                log("ledger exited", open(network.ledger.log_file).read().splitlines()[-1][:200])
                network.ledger.kill()
                restore()

        backups, member_backups = [None], {}
        time.sleep(2)
        for round_index in range(get_option("--rounds", 4)):
            for step in range(rng.randint(0, 6)):
                action, member = (
                    rng.choice(
                        [
                            "backup",
                            "deposit",
                            "deposit",
                            "close",
                            "offline",
                            "cut",
                            "followers",
                            "member_backup",
                            "member_restore",
                            "sleep",
                            "sleep",
                            "isolate",
                            "fork",
                            "fork",
                            "deposit",
                            "close",
                            "member_restore",
                        ]
                    ),
                    rng.choice(members),
                )
                log(action, member)
                if action == "backup":
                    backups.append(network.back_up_ledger())
                elif action == "deposit":
                    key = f"t{round_index}-{step}"
                    credits[key] = (member, 5_000_000)
                    if network.credit_wallet(member, 5_000_000, key, 3).returncode == 0:
                        deposits[key] = (member, 5_000_000)
                        if network.deposit_funds(member, 5_000_000, key, 3).returncode == 0:
                            sent[key] = (member, (member + 1) % MEMBER_COUNT, 4_500_000)
                            if (
                                network.members[member][0]
                                .submit_payment(key, f"member-{sent[key][1]}", 4_500_000, wait=1)
                                .status
                                == 201
                            ):
                                saved.add(key)
                elif action == "close" and len(closed) < 2:
                    closed.add(member)
                    network.run_member_command(network.members[member][0], "close", "--yes", timeout=3)
                elif action == "offline" and len(offline) < (MEMBER_COUNT - 1) // 3:
                    offline.add(member)
                    kill_member(network, member)
                elif action == "cut":
                    network.set_ledger_link([member], False)
                elif action == "isolate":
                    network.partition_members([member], [m for m in members if m != member])
                elif action == "followers":
                    for nodes in network.members:
                        rng.choice(nodes).ledger_proxy.set_connected(False)
                elif action == "fork":
                    network.set_ledger_link([m for m in members if m != member], False)
                    time.sleep(rng.uniform(1, 4))
                    network.ledger.pause()
                    kill_member(network, member)
                    offline.add(member)
                    break
                elif action == "member_backup" and member not in offline:
                    try:
                        member_backups[member] = create_backup(network, network.members[member][0])
                    except SetupError as error:
                        log(error)
                elif action == "member_restore" and member_backups and not restored:
                    member = rng.choice(list(member_backups))
                    restored.add(member)
                    offline.discard(member)
                    kill_member(network, member)
                    for node in network.members[member]:
                        node.replace_disk()
                        restore_node(network, node, member_backups[member])
                    for node in network.members[member]:
                        node.start()
                wait_with_ledger(rng.uniform(1, 4) if action == "sleep" else rng.uniform(0, 0.6))
            backup = rng.choice(backups + backups[-1:])
            log("ledger loss", backup)
            network.ledger.replace_both_copies(backup)
            connect_ledger()
            if rng.random() < 0.3:
                network.ledger.start()
                wait_until(lambda: has_exited(network.ledger), 3)
                network.ledger.kill()
            restore()
            wait_with_ledger(rng.choice([0.5, 2, 4]))
            if rng.random() < 0.7:
                log("start all")
                start_all()
                wait_with_ledger(rng.choice([0.5, 3]))
        unlinked.clear()
        start_all()
        wait_with_ledger(5)
        stop.set()
        for thread in threads:
            thread.join()
        for key, (member, amount) in credits.items():
            require_value(network.credit_wallet(member, amount, key).returncode == 0, "credit repeats")
        for key, (member, amount) in deposits.items():
            require_value(network.deposit_funds(member, amount, key).returncode == 0, "deposit repeats")
        for member in closed:
            network.run_member_command(network.members[member][0], "close", "--yes")

        def list_failures():
            failures, accounts = [], network.get_accounts()["data"]
            feeds = [nodes[0].read_feed() for nodes in network.members]
            if None in feeds:
                return ["feed unreadable"]
            paid = set(saved)
            for member, feed in enumerate(feeds):
                ids = [e["data"]["id"] for e in feed if e["type"] == "payment.saved"]
                received = [
                    e["data"]["id"]
                    for e in feed
                    if e["type"] in ("payment.received", "payment.details_received") and e["data"]["id"]
                ]
                if (
                    len(set(ids)) < len(ids)
                    or len(set(received)) < len(received)
                    or len({e["id"] for e in feed}) < len(feed)
                ):
                    failures.append(f"duplicates in feed {member}")
                paid |= set(ids) | set(received)
            failed = {
                e["data"]["id"] for feed in feeds for e in feed if e["type"] in ("payment.refused", "payment.expired")
            }
            if failed & paid:
                failures.append(f"refused and paid {list(failed & paid)[:3]}")
            expected = collections.Counter()
            for key in paid:
                payer, payee, amount = sent[key]
                if payee != "ledger":
                    expected[payer] -= amount
                    expected[payee] += amount
            for member, amount in credits.values():
                expected[member] += amount
            for member, account in enumerate(accounts):
                node, settled = network.members[member][0], int(account["settled_minor"])
                if difference := settled + int(account["wallet_minor"]) - OPENING_DEPOSIT - expected[member]:
                    failures.append(f"funds of {member} differ by {difference}")
                if get_saved_balance(node) != settled:
                    failures.append(f"saved {member} {get_saved_balance(node)} != {settled}")
                total = sum(SIGNS.get(e["type"], 0) * int(e["data"].get("amount_minor", 0)) for e in feeds[member])
                if settled not in (total, total + OPENING_DEPOSIT):
                    failures.append(f"feed sum {member} {total} != {settled}")
                if (account["status"] == "closed") != (member in closed) or int(account["bond_minor"]) != OPENING_BOND:
                    failures.append(f"account {account}")
                statements = list_statements(node) or []
                if (
                    not statements
                    or int(
                        statements[-1][
                            "closing_balance_minor" if "closing_balance_minor" in statements[-1] else "closing_minor"
                        ]
                    )
                    != settled
                ):
                    failures.append(f"last statement of {member}: {statements[-1:]} != {settled}")
                for statement in statements:
                    response = node.call_api("GET", f"/v1/statements/{statement['number']}")
                    if response.status != 200:
                        failures.append(f"export {member}/{statement['number']}: {response.body}")
                        break
                    statement_figures[statement["number"]].add(statement["block_digest"])
                if member not in closed and not all(other.has_started() for other in network.members[member]):
                    failures.append(f"unready {member} {node.call_api('GET', '/readyz').body}")
            if any(len(v) > 1 for v in statement_figures.values()):
                failures.append(
                    f"statement numbers with different blocks {[k for k, v in statement_figures.items() if len(v) > 1]}"
                )
            statement_figures.clear()
            return failures + [
                f"node {n.name} exited" for n in network.nodes if has_exited(n) or n.unexpected_exit_codes
            ]

        statement_figures = collections.defaultdict(set)
        wait_until(lambda: not list_failures(), 75, 2)
        failures = list_failures()
        log(len(saved), "saved of", len(sent))
        if failures:
            print(network.get_accounts())
        return "; ".join(failures)


run_reproduction(reproduce_bug)

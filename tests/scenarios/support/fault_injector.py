"""Overlapping faults of processes, links, disks and one clock, within the fault model."""

import collections
import heapq
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from support.fault_cluster import format_time, require_value, wait_until

FAULT_KINDS = [
    "kill",
    "terminate",
    "pause",
    "kill_member",
    "pause_member",
    "sibling_link",
    "isolate_node",
    "uplink",
    "member_partition",
    "random_links",
    "ledger_kill",
    "ledger_pause",
    "ledger_link",
    "disk",
    "disk",
    "clock",
    "kill_all",
]
MEAN_FAULT_INTERVAL = 0.6
DURATIONS = [0, 0.05, 0.3, 0.7, 1.0, 1.2, 1.6, 2.2, 3]


def print_log(*values):
    print(format_time(time.time())[11:], *values, flush=True)


class Injector:
    """Starts faults at random times. Each ends after its own duration, so faults overlap."""

    def __init__(self, cluster, workload, clock_server):
        self.cluster, self.record, self.workload, self.clock_server = cluster, workload.record, workload, clock_server
        self.generator, self.timers, self.timer_counter = random.Random(workload.seed), [], itertools.count()
        self.link_faults, self.copies, self.backups, self.leaders = {}, collections.defaultdict(list), {}, {}
        self.degraded_members, self.rolled_back_members = set(), set()
        for node in cluster.nodes:
            workload.start_loop(self.track_leader, node)

    def track_leader(self, _, node):
        status = node.get_status()
        if (status.get("node") or {}).get("leading"):
            self.leaders[node.member] = node
        if (status.get("member_status") or {}).get("abstained_payer_count") and all(
            member != node.member for member, _ in self.record["rollbacks"]
        ):
            self.record["violations"].append(("abstention without a rollback", (node.name, format_time(time.time()))))
        return 0.3

    def schedule_action(self, delay, action):
        heapq.heappush(self.timers, (time.time() + delay, next(self.timer_counter), action))

    def run_timers(self, deadline):
        while self.timers and self.timers[0][0] <= deadline:
            due_time, _, action = heapq.heappop(self.timers)
            time.sleep(max(0, due_time - time.time()))
            action()
        time.sleep(max(0, deadline - time.time()))

    def start_server(self, server):
        if server.is_terminating:
            if server.process.poll() is None:
                server.resume()
                return self.schedule_action(0.05, lambda: self.start_server(server))
            server.kill()
        if not server.process:
            print_log("start", server.name)
        server.start()

    def kill_servers(self, servers, duration, spread=0):
        for server in servers:
            server.send_signal(signal.SIGKILL)
        for server in servers:
            server.kill()
            self.schedule_action(
                duration + self.generator.uniform(0, spread), lambda server=server: self.start_server(server)
            )

    def pause_servers(self, servers, duration):
        for server in servers:
            server.pause()
            self.schedule_action(duration, server.resume)

    def cut_links(self, sources, destinations, duration, mode=None):
        mode = mode or self.generator.choice(["outgoing", "incoming", "both", "both", "reset"])
        pairs = [
            (source.name, destination.name)
            for source in sources
            for destination in destinations
            if source is not destination
        ]
        pairs = pairs * (mode != "incoming") + [pair[::-1] for pair in pairs] * (mode != "outgoing")
        key = next(self.timer_counter)
        self.link_faults[key] = dict.fromkeys(pairs, "reset" if mode == "reset" else "hold")
        print_log(
            "  links", mode, [source.name for source in sources], [destination.name for destination in destinations]
        )
        self.apply_links()
        self.schedule_action(duration, lambda: (self.link_faults.pop(key), self.apply_links()))

    def apply_links(self):
        self.cluster.set_link_rules({pair: mode for rules in self.link_faults.values() for pair, mode in rules.items()})

    def save_disks(self, member):
        try:
            self.copies[member].append(self.cluster.copy_disks(member))
        except (OSError, shutil.Error):
            return
        if len(self.copies[member]) > 2:
            for directory in self.copies[member].pop(self.generator.randrange(2)):
                shutil.rmtree(directory)

    def save_backup(self, node):
        directory = os.path.join(self.cluster.root_directory, f"backup-{next(self.timer_counter)}")
        if (
            not node.is_paused
            and self.cluster.run_command(
                "backup", "--config", node.config_file, "--output-directory", directory
            ).returncode
            == 0
        ):
            if node.member in self.backups:
                shutil.rmtree(self.backups[node.member])
            self.backups[node.member] = directory

    def replace_disk(self, node, source, copies):
        print_log("  disk of", node.name, "becomes", source)
        if source == "backup":
            options = ["--config", node.config_file, "--backup-directory", self.backups[node.member], "--replace"]
            result = self.cluster.run_command("restore", *options)
            if "would erase this backup" in result.stderr:
                # On an empty disk, nothing shows that the backup is abandoned.
                node.replace_disk()
                result = self.cluster.run_command("restore", *options)
            if result.returncode:
                self.record["violations"].append(("restore fails", result.stderr))
        else:
            node.replace_disk(copies[node.replica] if source == "copy" else None, is_volume_snapshot=False)

    def choose_source(self, member):
        source = self.generator.choice(
            ["empty"] + ["copy"] * bool(self.copies[member]) + ["backup"] * (member in self.backups)
        )
        return source, self.generator.choice(self.copies[member] or [None])

    def lose_disk(self, node, duration):
        """Replaces one disk, only if every committed write remains on another disk of the member."""
        nodes = self.cluster.members[node.member]
        if node.member in self.degraded_members:
            return False
        if len(nodes) == 2:
            sibling = nodes[1 - node.replica]
            if node.process:
                if (
                    any(other.is_paused for other in nodes)
                    or self.link_faults
                    or not all(other.is_ready() for other in nodes + nodes)
                ):
                    return False
            elif not (sibling.get_node_status().get("single_node") and sibling.is_ready()):
                return False
        self.kill_servers([node], duration)
        self.degraded_members.add(node.member)
        self.record["disk_losses"].append((node.member, time.time()))
        self.replace_disk(node, *self.choose_source(node.member))
        return True

    def roll_back_member(self, member, duration):
        """Replaces every disk of `member`, while at most f members have a rollback or an abstention outstanding."""
        if len(self.rolled_back_members | {member}) > (len(self.cluster.members) - 1) // 3:
            return False
        self.kill_servers(self.cluster.members[member], duration, 1)
        self.record["rollbacks"].append((member, time.time()))
        self.degraded_members.add(member), self.rolled_back_members.add(member)
        source = ("backup", None) if member in self.backups else self.choose_source(member)
        for node in self.cluster.members[member]:
            self.replace_disk(node, *(source if self.generator.random() < 0.8 else self.choose_source(member)))
        # internals/replication.md requires the deletion of copies from before a loss.
        for directory in [
            *itertools.chain(*self.copies.pop(member, [])),
            *filter(None, [self.backups.pop(member, None)]),
        ]:
            shutil.rmtree(directory)
        return True

    def split_locks(self, member, duration):
        """Rolls back `member` while only a minority, which stays cut off during the recovery, has locked its latest header."""
        members = self.cluster.members
        if self.rolled_back_members:
            return False
        others = self.generator.sample([index for index in range(len(members)) if index != member], len(members) - 1)
        minority, majority = (
            [node for index in part for node in members[index]]
            for part in (others[: len(others) // 3], others[len(others) // 3 :])
        )
        self.cut_links(minority, majority, 3 + duration, "both")
        self.cut_links(members[member], majority, 1.5, "both")
        self.run_timers(time.time() + 1.4)
        self.cut_links(members[member], majority, 0.2, "reset")
        self.cut_links(members[member], minority, 1.6 + duration, "reset")
        return self.roll_back_member(member, 0)

    def close_account(self, member):
        self.record["closings"][member] = time.time()
        arguments = ["close", "--yes", "--config", self.cluster.members[member][0].config_file, "--timeout", "5s"]

        def request_closing():
            return self.cluster.run_command(*arguments).returncode == 0

        threading.Thread(target=wait_until, args=(request_closing, 60, 0.5), daemon=True).start()

    def erase_ledger_disk(self):
        """Starts the ledger with an empty disk, which it refills from its mirror."""
        print_log("ledger disk loss")
        self.cluster.ledger.replace_disk()
        self.cluster.send_command("listen", (self.cluster.ledger.name, True))
        self.cluster.ledger.start()

    def restore_ledger(self):
        """Erases both ledger disks once every member has each block that a client has seen, and restores it from the members."""
        cluster, ledger = self.cluster, self.cluster.ledger
        with self.workload.deposit_lock, self.workload.ledger_read_lock:
            height = require_value(
                wait_until(lambda: ledger.call_api("GET", "/v1/accounts").body.get("height"), 30), "the ledger answers"
            )

            def has_block(nodes):
                return nodes[0].call_api("GET", "/v1/balance").body.get("ledger_height", 0) >= height

            require_value(
                wait_until(lambda: all(map(has_block, cluster.members)), 30), f"every member has block {height}"
            )
            ledger.replace_both_copies()
            self.record["ledger_loss_time"] = time.time()
        print_log("ledger restore")
        cluster.send_command("listen", (ledger.name, True))
        command = [cluster.binary, "ledger", "restore", "--config", ledger.config_file]
        result = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
        if result.returncode:
            self.record["violations"].append(("ledger restore fails", result.stderr))
        ledger.start()

    def inject_fault(self, kind, member, duration):
        cluster, generator = self.cluster, self.generator
        nodes = cluster.members[member]
        node = generator.random() < 0.5 and self.leaders.get(member) or generator.choice(nodes)
        siblings, others = (
            [other for other in nodes if other is not node],
            [other for other in cluster.nodes if other.member != member],
        )
        print_log(kind, node.name, duration)
        if kind == "kill":
            self.kill_servers([node], duration)
        elif kind == "terminate" and node.process:
            node.is_terminating = True
            node.send_signal(signal.SIGTERM)
            self.schedule_action(duration, lambda: self.start_server(node))
        elif kind == "pause":
            self.pause_servers([node], duration)
        elif kind == "kill_member":
            self.kill_servers(nodes, duration, 1.5)
        elif kind == "kill_all" and generator.random() < 0.2:
            self.kill_servers(cluster.nodes + [cluster.ledger], duration, 2)
        elif kind == "pause_member":
            self.pause_servers(nodes, duration)
        elif kind == "sibling_link":
            self.cut_links([node], generator.sample(siblings, generator.randint(1, len(siblings))), duration)
        elif kind == "isolate_node":
            self.cut_links([node], siblings + others + [cluster.ledger], duration)
        elif kind == "uplink":
            self.cut_links([node], others + [cluster.ledger] * generator.randrange(2), duration)
        elif kind == "member_partition":
            side = {
                member,
                *generator.sample(range(len(cluster.members)), generator.randrange(len(cluster.members) // 2)),
            }
            self.cut_links(
                [other for other in cluster.nodes if other.member in side],
                [other for other in cluster.nodes if other.member not in side],
                duration,
            )
        elif kind == "random_links":
            self.cut_links([node], generator.sample(cluster.nodes, len(cluster.nodes) // 2), duration)
        elif kind == "ledger_kill":
            self.kill_servers([cluster.ledger], duration)
        elif kind == "ledger_pause":
            self.pause_servers([cluster.ledger], duration)
        elif kind == "ledger_link":
            self.cut_links(generator.choice([[node], nodes]), [cluster.ledger], duration)
        elif kind == "clock" and self.clock_server:
            offset = generator.choice([0, 3, 9, 60, 3600, 86400]) * generator.choice([-1, 1])
            print_log("  clock of", self.clock_server.name, offset)
            cluster.set_clock_offset(self.clock_server, offset)
        elif kind == "disk":
            return self.lose_disk(generator.choice([other for other in nodes if not other.process] or [node]), duration)
        else:
            return False
        return True

    def inject_random_faults(self, duration):
        """Returns after `duration` seconds, while the latest faults still last."""
        generator, deadline = self.generator, time.time() + duration
        while time.time() < deadline:
            member, kind = generator.randrange(len(self.cluster.members)), generator.choice(FAULT_KINDS)
            if self.inject_fault(kind, member, generator.choice(DURATIONS)):
                self.record["fault_counts"][kind] += 1
            self.run_timers(min(deadline, time.time() + generator.expovariate(1 / MEAN_FAULT_INTERVAL)))

    def check_recovery(self):
        """Lets all faults end, and returns whether every node is then ready within 100 s."""
        while self.timers:
            self.run_timers(self.timers[0][0])
        cluster, start = self.cluster, time.time()

        def is_recovered():
            for server in cluster.nodes + [cluster.ledger]:
                if server.process.poll() is not None:
                    server.kill(), server.start()
            statuses = [node.get_status() for node in cluster.nodes]
            return all(
                (
                    node.has_started()
                    or node.member in self.record["closings"]
                    and node.call_api("GET", "/readyz?scope=node").status == 200
                )
                and status.get("member_status")
                and status["member_status"]["abstained_payer_count"] <= len(self.record["closings"])
                for node, status in zip(cluster.nodes, statuses)
            )

        if not wait_until(is_recovered, 100, 0.2):
            self.record["violations"].append(
                ("not ready 100 s after the last fault", {node.name: node.get_status() for node in cluster.nodes})
            )
            return False
        print_log(f"ready after {time.time() - start:.1f} s")
        self.degraded_members.clear(), self.rolled_back_members.clear()
        return True

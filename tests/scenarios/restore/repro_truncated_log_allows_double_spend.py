# fixed:
# fixed: --overwrite --stopped
# fixed: --remove --stopped
"""A member whose node finds its log truncated or missing abstains, so one dishonest member cannot spend twice.

The honest member 2 endorses a payment of member 3. Its newest log file is then truncated while its node runs. The node reports
that as a storage error and reopens its directory. Member 3 then spends the same funds again.
--stopped damages the file while the node is stopped. --overwrite zeroes its end, and --remove removes it.
--replicas N damages each of N nodes, and --sole-writer the one running node of a pair.
With --control, the file keeps its length and gets one corrupt frame at the same offset, which loses the same commits.
"""

from support.double_spend import *

BLOCK_BYTES = 4096


def get_used_length(path):
    return len(path.read_bytes().rstrip(b"\0"))


def damage_log_file(path, offset):
    if IS_CONTROL:
        with open(path, "r+b") as log_file:
            log_file.seek(offset - 512)
            log_file.write(b"\xff" * 128)
    elif "--overwrite" in sys.argv:
        with open(path, "r+b") as log_file:
            log_file.seek(offset)
            log_file.write(bytes(get_used_length(path) - offset))
    elif "--remove" in sys.argv:
        os.remove(path)
    else:
        os.truncate(path, offset)


def fill_log_generation(network):
    """Member 2 queues unfunded payments, which add no history entry, until it starts a new log generation."""
    node = network.members[2][0]
    first_log_file = find_newest_log_file(node.data_directory)
    fields = {
        "payee": "member-0",
        "amount_minor": str(2 * OPENING_DEPOSIT),
        "reference": "r" * 140,
        "on_insufficient_funds": "queue",
    }
    for round_index in range(100):
        rows = [{"id": f"{round_index}-{index}", **fields} for index in range(1_000)]
        response = node.call_api("POST", "/v1/payments/bulk", rows, 30)
        require_value(response.status in (200, 202), "the bulk request succeeds")
        if find_newest_log_file(node.data_directory) != first_log_file:
            history_bytes = os.path.getsize(os.path.join(node.data_directory, "history"))
            return require_value(history_bytes == 0, "member 2 has no history")
    raise SetupError("member 2 starts no new log generation")


def reproduce_bug():
    # A statement would be a history entry, so with --remove no cut matures.
    with Network(
        replica_count=get_option("--replicas", 2 if "--sole-writer" in sys.argv else 1),
        challenge_window="1h" if "--remove" in sys.argv else "1s",
    ) as network:
        honest_nodes = network.members[2]
        if "--sole-writer" in sys.argv:
            honest_nodes.pop().kill()
            require_value(network.wait_until_ready(honest_nodes, 20), "the pair's other node writes alone")
        time.sleep(2)
        log_files = [find_newest_log_file(node.data_directory) for node in honest_nodes]
        # Only ledger blocks are logged between the present end and the offset.
        offsets = [(get_used_length(path) // BLOCK_BYTES + 2) * BLOCK_BYTES for path in log_files]
        require_value(
            wait_until(lambda: all(get_used_length(path) > offset for path, offset in zip(log_files, offsets)), 30),
            "the logs grow",
        )
        payer_copies = make_first_payment(network, lambda: "--remove" in sys.argv and fill_log_generation(network))
        network.partition_members([0], [1], [2], [3])
        time.sleep(1)
        if "--stopped" in sys.argv:
            kill_member(network, 2)
        newest_log_files = [find_newest_log_file(node.data_directory) for node in honest_nodes]
        require_value("--remove" in sys.argv or newest_log_files == log_files, "the log generation is unchanged")
        for path, offset in zip(newest_log_files, offsets):
            damage_log_file(path, offset)
        for node in honest_nodes:
            node.start()
        time.sleep(5)
        for text in "ERROR", "incomplete":
            print(*[line[:260] for line in find_log_lines(honest_nodes[0], text)], sep="\n")
        restart_payer(network, payer_copies)
        return make_second_payment(network)


run_reproduction(reproduce_bug)

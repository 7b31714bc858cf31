# fixed:
# fixed: --overloaded
# fixed: --paused
"""A disk copy that starts while a pair's sole writer is paused displaces it, and its queue is lost.

`--control` pauses the original without starting a copy.
`--overloaded` delays the original's timers, as a starved machine does, until its sibling returns.
`--paused` keeps the original paused while its sibling returns.
"""

from support.prelude import *


def delay_timers(node, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        node.pause()
        time.sleep(0.7)
        node.resume()
        time.sleep(0.03)


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        original, sibling = cluster.members[0]
        sibling.kill()
        require_value(
            wait_until(lambda: original.submit_payment("alone", "member-1", 1, wait=3).status == 201, 30),
            "node 0 writes alone",
        )
        clone = create_clone(cluster, original)
        response = original.submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the payment is accepted, got {response.body}")
        original.pause()
        if not IS_CONTROL:
            clone.start()
        if "--paused" in sys.argv:
            sibling.start()
        print_log("the copy is ready:", bool(cluster.wait_until_ready([clone], 10 if IS_CONTROL else 70)))
        original.resume()
        time.sleep(12)
        if "--overloaded" in sys.argv:
            delay_timers(original, 5)
        sibling.start()
        require_value(cluster.wait_until_ready([sibling], 60), "the sibling rejoins")
        status = sibling.get_payment_status("scheduled")
        summary = f"status={status} exit code of the original={original.process.poll()} rollback_count={len(list_events(sibling, 'member.rolled_back'))}"
        print_log(summary)
        if status == "not_found":
            return f"a payment that got 202 is lost, although the disk that has it is intact: {summary}"


run_reproduction(reproduce_bug)

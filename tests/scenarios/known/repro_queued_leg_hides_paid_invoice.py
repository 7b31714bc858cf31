# fixed:
# fixed: --chunks
# fixed: --many-legs
# fixed: --reference
"""A queued row of a file hides another payment of the same invoice, so `--yes` pays a leg twice.

The file schedules leg 1 of an invoice. A clerk then pays leg 2 by hand, with the invoice and the amount but no `leg`.
The file is sent again with leg 2 appended. `--control` pays leg 1 at once instead of scheduling it.
With `--reference`, leg 1 is paid at once too, and the clerk enters the invoice number as the reference.
With `--chunks`, more rows than fit into one request separate the legs.
With `--many-legs`, the invoice itself has more legs than fit into one request.
"""

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        field = "reference" if "--reference" in sys.argv and not IS_CONTROL else "invoice"
        due_time = "" if IS_CONTROL or field == "reference" else format_time(time.time() + 3600)
        text = f"id,payee,amount,invoice,leg,process_after\nrun-1,member-1,10.00,INV-88,1,{due_time}\n"
        if "--chunks" in sys.argv:
            text += "".join(f"fee-{index},member-2,0.01,,,\n" for index in range(10_000))
        if "--many-legs" in sys.argv:
            text += "".join(f"run-{leg},member-1,0.01,INV-88,{leg},{due_time}\n" for leg in range(3, 4_100))

        def pay_file(text):
            return run_client(cluster, [node], "pay", "--file", write_file(cluster, "run.csv", text), "--yes")

        require_value(pay_file(text).returncode == 0, "leg 1 is accepted")
        submit_saved_payment(node, "manual", "member-1", 25000, **{field: "INV-88"})
        result = pay_file(text + "run-2,member-1,250.00,INV-88,2,\n")
        print_log(result.returncode, result.stderr)
        if node.get_payment_status("run-2") in PAID_STATUSES:
            return f"250.00 of INV-88 was paid twice without --allow-duplicates, with exit status {result.returncode}"


run_reproduction(reproduce_bug)

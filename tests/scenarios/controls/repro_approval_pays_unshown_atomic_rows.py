# open:
"""`kupari approve --result-file --control-total` approves more than the total that it shows and checks.

A limited token submits an atomic run of 10.00 and 900.00. The result file that the approver gets has only the first row.
With --control, the run is not atomic.
"""

import pathlib

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, directory = cluster.members[0][0], pathlib.Path(cluster.root_directory)
        submitter = create_token(node, "erp", ["read", "pay"], approval_above_minor="500")
        approver = create_token(node, "treasurer", ["read", "approve"])
        (directory / "run.csv").write_text("id,payee,amount\nsmall,member-1,10.00\nlarge,member-2,900.00\n")
        options = ["--file", directory / "run.csv", "--yes", "--wait", "0s", *([] if IS_CONTROL else ["--atomic"])]
        result = run_client([node], submitter, "pay", *options)
        require_value(result.returncode == 0, f"the run is accepted, got {result.stderr}")
        for payment_id in ("small", "large"):
            require_value(get_payment(node, payment_id)["waiting_on"] == "approval", f"{payment_id} waits on approval")

        result_file = directory / "run.result.csv"
        lines = result_file.read_text().splitlines(keepends=True)
        result_file.write_text("".join(line for line in lines if ",large," not in line))
        options = ["--result-file", result_file, "--control-total", "10.00", "--yes"]
        result = run_client([node], approver, "approve", *options)
        print(f"kupari approve exits with {result.returncode}:\n{result.stderr}{result.stdout}")
        require_value(result.returncode == 0 or not IS_CONTROL, "the control's approval succeeds")
        if wait_until_paid(node, "large", 5):
            return "an approval with --control-total 10.00 has paid 910.00, of which 900.00 to a payee that it did not print"


run_reproduction(reproduce_bug)

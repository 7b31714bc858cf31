"""A clean file is refused although `--process-after` schedules it for the day of its execution date.

The offset of a `process_after` cell is the zone of the row's dates, but that of the option is discarded.
`--control` has the same time in a cell.
"""

from support.client_calls import *


def reproduce_bug():
    date = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 40 * 86400))
    due_time = f"{date}T00:00+02:00"
    cell, options = (due_time, []) if IS_CONTROL else ("", ["--process-after", due_time])
    with create_cluster() as cluster:
        text = f"id,payee,amount,execution date,process_after\nrent,member-1,1.00,{date},{cell}\n"
        path = write_file(cluster, "run.csv", text)
        result = run_client(cluster, cluster.nodes[:1], "pay", "--file", path, "--yes", *options, TZ="UTC")
        if "may be later than the row would be paid" in result.stderr:
            return f"the row is scheduled for {due_time}, but is refused: {result.stderr.splitlines()[0]}"
        require_value(result.returncode == 0, f"the run succeeds: {result.stderr}")


run_reproduction(reproduce_bug)

"""`--result-file /dev/stdout >> log` replaces the log, so its earlier lines and the run's summary are lost.

With --control, the result file is a regular file beside the log.
"""

from support.client_calls import *

EARLIER_LINE = "summary of an earlier run\n"


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        path = write_file(cluster, "run.csv", "id,payee,amount\nINV-1,member-1,10.00\n")
        log_path = write_file(cluster, "runs.log", EARLIER_LINE)
        result_path = path.with_name("results.csv") if IS_CONTROL else "/dev/stdout"
        command = [cluster.binary, "pay", "--file", path, "--yes", "--url", get_url(node), "--result-file", result_path]
        with open(log_path, "a") as log:
            result = subprocess.run(command, stdout=log, env=dict(os.environ, KUPARI_TOKEN=node.token), check=False)
        require_value(result.returncode == 0, "the run succeeds")
        text = log_path.read_text(encoding="utf-8")
        if EARLIER_LINE not in text or "1 saved" not in text:
            return f"the log has lost its earlier line or the summary: {text!r}"


run_reproduction(reproduce_bug)

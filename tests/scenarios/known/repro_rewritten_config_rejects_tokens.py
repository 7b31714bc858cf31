"""An invalid reload changes nothing, and a valid request gets no permanent error.

Trigger: the configuration is rewritten in place with the same text, as by `render > config.toml`, and is empty for
0.2 s. With --control, it is replaced by a rename.
"""

from concurrent.futures import ThreadPoolExecutor

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster, ThreadPoolExecutor() as executor:
        node = cluster.nodes[0]
        path = pathlib.Path(node.config_file)
        text, output_path = path.read_text(), path.with_name("next.toml") if IS_CONTROL else path
        open_request = executor.submit(node.submit_payment, "unfunded", "member-1", 10**12, wait=2)
        time.sleep(1.5)
        with open(output_path, "w") as output:
            statuses = [node.call_api("GET", "/v1/balance").status]
            time.sleep(0.2)
            output.write(text)
        output_path.replace(path)
        statuses += [node.submit_payment("leg-1", "member-1", 100, wait=10).status, open_request.result().status]
        print_log(f"read during the rewrite, payment after it, open payment request: {statuses}")
        if statuses != [200, 201, 202]:
            return f"a token that was never revoked got {statuses}, expected [200, 201, 202]"


run_reproduction(reproduce_bug)

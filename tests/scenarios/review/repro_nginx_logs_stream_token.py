"""The shipped nginx writes the token of an event stream into its error log if no node answers."""

from pathlib import Path

import isolation  # noqa: F401
from support.clients import start_proxy
from support.prelude import Server, create_cluster, require_value, run_reproduction


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        with start_proxy(cluster, [node] * 3, "nginx-shipped") as url:
            proxy = Server(None, {"url": url, "config_file": "", "data_directory": "", "log_file": ""}, 0, "proxy", "")
            node.kill()
            for path in ["/v1/events/stream?access_token=secret-1", "/v1/payments?reference=visible-1"]:
                require_value(proxy.call_api("GET", path, timeout=30).status, "nginx answers")
        text = "".join(path.read_text() for path in Path(cluster.root_directory).glob("proxy-*/*.log"))
        require_value("visible-1" in text, "nginx logs other failed requests")
        return "a log of nginx has the token" if "secret-1" in text else None


run_reproduction(reproduce_bug)

"""The ledger's TLS proxy moves to a certificate authority that entered the trust store after the nodes started."""

import contextlib
import pathlib
import select
import socket
import ssl
import subprocess
import threading

from support.prelude import *


def create_context(name):
    """Creates the root NAME.root, and returns a context with a certificate for 127.0.0.1 under it."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    root_options = f"-subj /CN={name} -keyout {name}.root-key -out {name}.root"
    leaf_options = f"-subj /CN=ledger -keyout {name}.key -out {name}.crt -CA {name}.root -CAkey {name}.root-key"
    leaf_options += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    for options in (root_options, leaf_options):
        subprocess.run(f"{command} {options}".split(), capture_output=True, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{name}.crt", f"{name}.key")
    return context


class TlsProxy:
    def __init__(self, context, upstream_port):
        self.context, self.upstream_port, self.upstreams = context, upstream_port, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.forward_bytes, args=[self.listener.accept()[0]], daemon=True).start()

    def forward_bytes(self, connection):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.upstream_port)) as upstream:
            self.upstreams.append(upstream)
            with self.context.wrap_socket(connection, server_side=True) as client:
                while data := (source := select.select([client, upstream], [], [])[0][0]).recv(65536):
                    (upstream if source is client else client).sendall(data)

    def restart(self, context):
        self.context = context
        for upstream in list(self.upstreams):
            with contextlib.suppress(OSError):
                upstream.shutdown(socket.SHUT_RDWR)


def reproduce_bug():
    cluster = Cluster(options=["--replicas", "1", "--block-interval", "500ms", "--settlement-interval", "2s"])
    proxy, trust_store = TlsProxy(create_context("old"), cluster.ledger.port), pathlib.Path("old.root").resolve()
    url = f"https://127.0.0.1:{proxy.listener.getsockname()[1]}"
    os.environ.update(SSL_CERT_FILE=str(trust_store), SSL_CERT_DIR="")
    for node in cluster.nodes:
        config_file = pathlib.Path(node.config_file)
        config_file.write_text(config_file.read_text().replace(f"http://127.0.0.1:{cluster.ledger.port}", url))

    def settle_payment(payment_id):
        submit_saved_payment(cluster.nodes[0], payment_id, "member-1", 5)
        return wait_until(lambda: cluster.nodes[0].get_payment_status(payment_id) == "settled", 60)

    with cluster:
        require_value(settle_payment("before") and proxy.upstreams, "a payment settles through the proxy")
        new_context = create_context("new")
        pathlib.Path("new.root").replace(trust_store)
        proxy.restart(new_context)
        if not settle_payment("after"):
            return f"nothing settled for 60 s: {cluster.nodes[0].get_status().get('settlement_stall')}"


run_reproduction(reproduce_bug)

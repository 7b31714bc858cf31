"""If the removed node of a pair wrote alone, "the remaining one waits" (docs/membership.md), so no `queued` payment is lost.

Node 0 is down, node 1 queues a hold, and the pair is reduced to one node. Node 0 then starts while a proxy delays each new
connection to the ledger by 1.5 s. With --control, the ledger answers at once.
"""

import socket
import threading

from support.founded_network import *


def start_delaying_proxy(host, target_port, delay):
    listener = socket.create_server((host, 0))

    def copy_bytes(source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            destination.close()

    def serve_connection(client):
        time.sleep(delay)
        server = socket.create_connection((host, target_port))
        threading.Thread(target=copy_bytes, args=(server, client), daemon=True).start()
        copy_bytes(client, server)

    def accept_connections():
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, removed_node = firm.nodes
        firm.require_payment("earlier", "m1", 5)
        kept_node.stop()
        require_value(
            wait_until(lambda: removed_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, 30),
            "node 1 queues the hold",
        )
        firm.change_node_count(1)
        removed_node.stop()
        port = start_delaying_proxy(network.host, 7000, 0 if IS_CONTROL else 1.5)
        set_config_value(kept_node.config_file, "ledger_url", f"http://{network.host}:{port}")
        kept_node.start()
        if not firm.wait_until_ready(25):
            waiting_on = kept_node.get_status().get("waiting_on") or kept_node.read_log_tail(2)
            print_log("node 0 waits on:", waiting_on)
            require_value("removed node" in waiting_on, "node 0 waits for the removed node's directory")
            return None
        status = kept_node.get_payment("hold")[0]
        print_log("lookup:", status, "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "node 0 rolled back without lost_replicas = [1], and the hold that got 202 is gone"


run_reproduction(reproduce_bug)

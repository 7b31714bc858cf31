# fixed:
# fixed: --stopped
# fixed: --node-by-node
"""The runbook's procedure "Restore a backup" brings back the backup's queue and metadata.

Every node of member 0 loses its disk, and is started again with an empty directory, as its service unit would. The operator
then runs each block of that procedure on every node in turn. --stopped leaves the nodes stopped until then.
With --node-by-node, the operator first tries to restore each node while its siblings run, which must be refused.
With --control, all nodes are stopped, restored and started together.
"""

from support.restore import *


def list_runbook_blocks():
    runbook = pathlib.Path(os.environ["KUPARI_SOURCE"], "docs", "runbook.md").read_text()
    return runbook.split("### Restore a backup")[1].split("###")[0].split("```")[1::2]


def reproduce_bug():
    with Network(replica_count=get_option("--replicas", 3)) as network:
        nodes = network.members[0]
        require_value(
            nodes[0].submit_payment("paid", "member-1", 100, wait=15, metadata={"order": "17"}).status == 201,
            "a payment is saved",
        )
        require_value(
            nodes[0]
            .submit_payment("scheduled", "member-1", 700, process_after=format_time(time.time() + 86_400))
            .status
            == 202,
            "a payment is queued",
        )
        time.sleep(1)
        backup_directory = create_backup(network, nodes[0])
        for node in nodes:
            node.replace_disk()
        if "--stopped" not in sys.argv:
            start_member(network, 0)
        for node in nodes if "--node-by-node" in sys.argv else []:
            node.kill()
            options = ["--config", node.config_file, "--backup-directory", backup_directory, "--replace"]
            result = network.run_command("restore", *options)
            if result.returncode == 0 or "stop all of the member's nodes" not in result.stderr:
                return f"a restore beside running siblings exited with {result.returncode}: {result.stderr}"
            start_member(network, 0)
        if IS_CONTROL:
            restore_member(network, 0, backup_directory)
        for block in [] if IS_CONTROL else list_runbook_blocks():
            for node in nodes:
                if "systemctl stop" in block:
                    node.kill()
                if "kupari restore" in block:
                    restore_node(network, node, backup_directory)
                if "systemctl start" in block:
                    node.start()
                if "until kupari status" in block and not network.wait_until_ready([node], 40):
                    return f"the last step does not end for node {node.name}"
        time.sleep(3)
        status, metadata = (
            nodes[0].get_payment_status("scheduled"),
            nodes[0].call_api("GET", "/v1/payments/paid").body.get("metadata"),
        )
        if status != "queued" or not metadata:
            return (
                f"every restore succeeded, but the backup's queued payment is {status}, its saved payment has metadata {metadata}, "
                f"and the warnings are {nodes[0].get_status().get('warnings')}"
            )


run_reproduction(reproduce_bug)

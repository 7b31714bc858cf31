# fixed:
# fixed: --invoices
# fixed: --priorities
# open: --across-columns
# open: --no-result-file
"""A file without any warning is interrupted, and repeating the command, as its error advises, is refused.

Its ids are TRUCK-DAY with one daily rate, so the member takes `T131-1` for a repeat of the file's own row `T13-11`.
The check within the file does not. `--control` leaves the interruption out. With `--priorities`, the last row is `high`,
and so is in the first request. With `--no-result-file`, that file is missing, as after a killed command.
With `--across-columns`, the only match is that the last row's reference is the first row's id.
With `--invoices`, TRUCK-DAY is the invoice, and the reference needs quotes and an escape in the result file.
"""

from support.client_calls import *

IDS = [f"T{truck}-{day}" for truck in range(1, 151) for day in range(1, 32)]


def reproduce_bug():
    with create_cluster() as cluster:
        node, bulk_requests = cluster.nodes[0], []
        text = "id,payee,amount\n" + "".join(f"{key},member-1,0.10\n" for key in IDS)
        if "--priorities" in sys.argv:
            text = text.replace("amount", "amount,priority").rstrip() + ",high\n"
        if "--across-columns" in sys.argv:
            rows = [f"row-{index},member-1,0.10," for index in range(len(IDS))]
            text = "\n".join(["id,payee,amount,reference", *rows]) + "row-0\n"
        if "--invoices" in sys.argv:
            rows = [f'row-{index},member-1,0.10,{key}," - rate, ""daily"" {index} "' for index, key in enumerate(IDS)]
            text = "\n".join(["id,payee,amount,invoice,reference", *rows]) + "\n"
        path = write_file(cluster, "run.csv", text)
        arguments = ["pay", "--file", path, "--yes", "--retry-timeout", "1s"]

        def reject_later_requests(data):
            if data.startswith(b"POST /v1/payments/bulk"):
                bulk_requests.append(data)
            if len(bulk_requests) > 1 and not IS_CONTROL:
                return b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"

        proxy = Proxy(get_url(node))
        proxy.request_filter = reject_later_requests
        result = run_client(cluster, [node], *arguments, "--url", proxy.url)
        require_value("warning" not in result.stderr, f"the first run has no warning: {result.stderr}")
        require_value((result.returncode == 0) == IS_CONTROL, "only the interrupted run fails")
        if "--no-result-file" in sys.argv:
            path.with_suffix(".result.csv").unlink()
        result = run_client(cluster, [node], *arguments)
        is_refused = "may pay an invoice twice; nothing was submitted" in result.stderr
        require_value(result.returncode == 0 or is_refused, f"the repeat has no other error: {result.stderr[-300:]}")
        paid_count = (DEPOSIT - get_saved_balance(node)) // 10
        if result.returncode != 0 or paid_count != len(IDS):
            return (
                f"{paid_count} of {len(IDS)} rows are paid, and the repeat ends with: {result.stderr.splitlines()[-1]}"
            )


run_reproduction(reproduce_bug)

"""A run pays a row that says `On hold`, or treats its rows otherwise than their dates and priorities say."""

from payment_run_support import create_id, run_check


def list_held_row_failures(devnet):
    held_id = create_id()
    text = f"id,payee,amount,memo\n{create_id()},member-1,1.00,Freight\n{held_id},member-1,2.00,On hold\n"
    for options in [[], ["--allow-duplicates"]]:
        if devnet.pay_file(text, *options).paid_minor:
            yield f"a file with a row on hold was paid with the options {options}"
            return
    if devnet.pay_file(text, "--allow-duplicate", held_id).paid_minor != 300:
        yield "the row on hold was not paid although it was named"
    if devnet.pay_file(text).returncode:
        yield "the repeat of the paid file failed"


def list_failures(devnet):
    yield from list_held_row_failures(devnet)
    header = "id,payee,amount,payment date\n"
    text = f"{header}{create_id()},member-1,3.00,2026-01-05\n{create_id()},member-1,4.00,2026-01-06\n"
    if devnet.pay_file(text, "--atomic", "--dry-run").returncode == 0:
        yield "a dry run accepted an atomic file with two dates"
    devnet.pay_valid_file(text, TZ="EET-2")
    if (result := devnet.pay_file(text, TZ="EST5")).returncode:
        yield f"the repeat in another time zone failed: {result.stdout}"
    if devnet.pay_file(text.replace("01-06", "01-07"), TZ="EST5").returncode == 0:
        yield "an id with the next day's date was not rejected"

    options = ["--name", "limited", "--permissions", "read,pay", "--max-daily", "11.00"]
    token = devnet.run_command("tokens", "create", *options).stdout.strip()
    high_id = create_id()
    rows = f"{create_id()},member-2,5.00,low\n{create_id()},member-2,6.00,low\n{high_id},member-2,7.00,high\n"
    devnet.pay_file(f"id,payee,amount,priority\n{rows}", KUPARI_TOKEN=token)
    if not devnet.find_payment(high_id):
        yield "rows with a low priority used the daily limit before a row with a high one"


run_check(list_failures)

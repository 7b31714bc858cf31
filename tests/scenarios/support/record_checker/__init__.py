"""Checks a record of recorded_workload.py. An exemption applies only to two observations with a rollback of that member between them."""

from support.record_checker.feeds import check_feeds, check_restart_events, check_totals, index_feeds
from support.record_checker.payments import check_payments
from support.record_checker.searches import check_searches
from support.record_checker.settlements import check_ledger, check_statements
from support.record_checker.state import FAILED, FINAL, PAID, Checker, get_index


def check_record(record):
    """Returns the violations as (kind, detail)."""
    checker = Checker(record)
    checks = [index_feeds, check_payments, check_ledger]
    if "feeds" in record:
        checks += [check_feeds, check_searches, check_statements, check_totals, check_restart_events]
    for check in checks:
        check(checker)
    return checker.violations

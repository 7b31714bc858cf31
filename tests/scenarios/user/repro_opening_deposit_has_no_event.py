# open:
"""Books that follow docs/integrating.md from the beginning of the feed must agree with the balance.

With --control, the books start with the opening deposit of the genesis file.
"""

from support.feed_totals import credit_events
from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        payee = cluster.members[1][0]
        submit_saved_payment(cluster.members[0][0], "invoice", "member-1", 700)
        require_value(wait_until(lambda: list_received_ids(payee), 30), "the payee's feed has the payment")
        events = require_value(wait_until(payee.read_feed, 30), "the feed is readable")
        booked_minor = sum(credit_events(events).values()) + DEPOSIT * IS_CONTROL
        saved_minor = require_value(wait_until(lambda: max(get_saved_balance(payee), 0), 30), "the balance is readable")
        if booked_minor != saved_minor:
            return f"the feed's events add up to {booked_minor}, but saved_minor is {saved_minor}"


run_reproduction(reproduce_bug)

"""With a day that does not exist in "Up to day", the statements page lists later statements and shows no error.

Such a field has an empty `value` and `badInput`, which the page treats like an empty field.
`--control` types an existing day of the same month.
"""

from support.browser import start_browser
from support.client_calls import *
from support.steps import settle_payments


def reproduce_bug():
    with create_cluster() as cluster, start_browser(cluster) as page:
        node = cluster.nodes[0]
        submit_saved_payment(node, "payment", "member-1", 100)
        settle_payments(node)
        page.open_console(get_url(node) + "/console/#statements")
        page.submit_token(node.token)
        has_statements = lambda: page.is_visible("#statement-results table")
        require_value(wait_until(has_statements, 15), "the unfiltered list has a statement")
        page.focus_element("#statement-date")
        page.press_keys("05312020")
        require_value(wait_until(lambda: "No settlements" in page.get_text("#statement-results"), 15), "May is empty")
        page.evaluate_script("document.activeElement.blur()")
        page.focus_element("#statement-date")
        page.press_keys("0630" if IS_CONTROL else "06")
        is_bad_input = page.evaluate_script("document.querySelector('#statement-date').validity.badInput")
        require_value(is_bad_input != IS_CONTROL, f"badInput is {is_bad_input}")
        page.focus_element("#statements-page h1")
        time.sleep(1)
        if wait_until(has_statements, 5):
            return f"the field shows 06/31/2020, but the list has {page.get_text('#statement-results')[:140]!r}"


run_reproduction(reproduce_bug)

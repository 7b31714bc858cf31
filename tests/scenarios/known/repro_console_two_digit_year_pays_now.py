"""The console pays a scheduled payment at once if the year of "Not before" is typed with two digits.

Chromium reads the year 28 as 0028. The review shows it as "28-02-01", which looks like the intended date.
`--control` types all four digits.
"""

from support.browser import start_browser
from support.client_calls import *


def reproduce_bug():
    year = str(time.gmtime().tm_year + 1)
    with create_cluster() as cluster, start_browser(cluster) as page:
        node = cluster.members[0][0]
        page.open_console(get_url(node))
        page.submit_token(node.token)
        page.fill_payment_form(payee="member-1", amount="900.00", id="rent")
        page.focus_element("#pay-process-after")
        # The fourth digit of a year moves the focus to the hour, as Tab does.
        page.press_keys("0201" + (year if IS_CONTROL else year[2:] + "\t") + "0900A")
        value = page.evaluate_script("document.querySelector('#pay-process-after').value")
        require_value(value.endswith(f"{year[2:]}-02-01T09:00"), f"the field has the typed time, got {value!r}")
        review = page.open_review()
        print_log("review:", review)
        if not review:
            require_value(not IS_CONTROL, "the review opens")
            return None
        page.activate_element("#dialog button.primary")
        require_value(wait_until(lambda: "Status" in page.get_text("#pay-outcome"), 20), "the console shows a status")
        status = node.get_payment_status("rent")
        print_log("status:", status)
        if status in PAID_STATUSES:
            return f"the payment is {status} at once, after the review {review!r}"


run_reproduction(reproduce_bug)

"""The statements page shows an error instead of its lists after "Up to day" is cleared by keyboard.

The first Backspace makes the date incomplete, and fires `change`. The other two leave `value` empty, so they fire none,
and the error stays although the field is empty and valid. `--control` does not clear the date.
"""

from support.browser import start_browser
from support.client_calls import *
from support.steps import settle_payments


def press_backspace(page):
    for event_type in ("rawKeyDown", "keyUp"):
        page.send_command("Input.dispatchKeyEvent", type=event_type, key="Backspace", windowsVirtualKeyCode=8)


def reproduce_bug():
    with create_cluster() as cluster, start_browser(cluster) as page:
        node = cluster.members[0][0]
        submit_saved_payment(node, "payment", "member-1", 100)
        settle_payments(node)
        page.open_console(get_url(node) + "/console/#statements")
        page.submit_token(node.token)
        has_statements = lambda: page.is_visible("#statement-results table")
        require_value(wait_until(has_statements, 15), "the unfiltered list has a statement")
        page.focus_element("#statement-date")
        page.press_keys(time.strftime("%m%d%Y", time.gmtime()))
        require_value(page.evaluate_script("document.activeElement.value"), "the date is complete")
        require_value(wait_until(has_statements, 15), "the filtered list has a statement")
        if not IS_CONTROL:
            page.evaluate_script("document.activeElement.blur()")
            page.focus_element("#statement-date")
            for _ in range(3):
                press_backspace(page)
                page.press_keys("\t")
            field = "document.querySelector('#statement-date')"
            is_empty = page.evaluate_script(f"{field}.value === '' && {field}.validity.valid")
            require_value(is_empty, "the field is empty and valid")
        page.focus_element("#statements-page h1")
        if not wait_until(has_statements, 10):
            return f"the date is empty, but the list says {page.get_text('#statement-results')!r}"


run_reproduction(reproduce_bug)

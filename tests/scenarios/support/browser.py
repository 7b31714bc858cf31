"""Drives the console in headless Chromium, taken from PATH, over the DevTools pipe."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from support.cluster import require_value, wait_until


class Page:
    def __init__(self, process):
        self.process, self.message_ids, self.buffer, self.session = process, itertools.count(1), b"", {}
        target_id = self.send_command("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.send_command("Target.attachToTarget", targetId=target_id, flatten=True)

    def send_command(self, method, **parameters):
        message = {"id": next(self.message_ids), "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(message).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            while b"\0" not in self.buffer:
                self.buffer += require_value(self.process.stdout.read1(), "Chromium is running")
            text, self.buffer = self.buffer.split(b"\0", 1)
            response = json.loads(text)
            if response.get("id") == message["id"]:
                return response.get("result", {})

    def evaluate_script(self, expression):
        """Returns the value of `expression`, or None if it throws."""
        result = self.send_command("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)
        return None if "exceptionDetails" in result else result.get("result", {}).get("value")

    def get_text(self, selector):
        """Returns the text of the element with normalized white space, or "" if it is not visible."""
        text = self.is_visible(selector) and self.evaluate_script(f"document.querySelector({selector!r}).innerText")
        return " ".join((text or "").split())

    def is_visible(self, selector):
        return self.evaluate_script(f"document.querySelector({selector!r}).checkVisibility()")

    def focus_element(self, selector):
        require_value(wait_until(lambda: self.is_visible(selector), 20), f"{selector} is visible")
        self.evaluate_script(f"document.querySelector({selector!r}).focus()")

    def fill_input(self, selector, text):
        self.focus_element(selector)
        self.evaluate_script("document.activeElement.select()")
        self.send_command("Input.insertText", text=text)

    def press_keys(self, text):
        for character in text:
            key = {"\t": "Tab", "\r": "Enter"}.get(character, character)
            fields = {"key": key, "windowsVirtualKeyCode": ord(character.upper())}
            self.send_command("Input.dispatchKeyEvent", type="keyDown", text=character.strip("\t"), **fields)
            self.send_command("Input.dispatchKeyEvent", type="keyUp", **fields)

    def activate_element(self, selector):
        self.focus_element(selector)
        self.press_keys(" ")

    def open_console(self, url):
        self.send_command("Page.navigate", url=url)
        self.focus_element("#token")

    def submit_token(self, token):
        self.fill_input("#token", token)
        self.press_keys("\r")

    def fill_payment_form(self, **fields):
        self.focus_element('a[href="#pay"]')
        self.press_keys("\r")
        for name, text in fields.items():
            self.fill_input(f"#pay-{name}", text)

    def open_review(self):
        """Returns the text of the review, or "" if the form shows an error instead."""
        self.activate_element("#pay-review")
        wait_until(lambda: self.is_visible("#dialog") or self.get_text("#pay-error"), 5)
        time.sleep(0.6)
        return self.get_text("#dialog")


@contextlib.contextmanager
def start_browser(cluster):
    """Yields a Page of a browser that resolves no host name."""
    command = [
        require_value(shutil.which("chromium"), "chromium is in PATH"),
        "--headless",
        "--no-sandbox",
        "--lang=en-US",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--remote-debugging-pipe",
        f"--user-data-dir={cluster.root_directory}/chromium-{next(cluster.copy_counter)}",
    ]
    process = subprocess.Popen(
        ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    try:
        yield Page(process)
    finally:
        process.terminate()
        process.wait()

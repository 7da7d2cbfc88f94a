"""Headless Chromium, driven as a user would drive it."""
import os
import shlex
import shutil

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until
from ports import free_ports

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
         "--disable-background-networking", "--disable-component-update",
         "--disable-dev-shm-usage", "--window-size=1440,1000"]

ATTRIBUTES = """
const [selector, name] = arguments;
return [...document.querySelectorAll(selector)].map((element) => element.getAttribute(name));
"""
PIXELS = """
const [image] = arguments;
const canvas = document.createElement("canvas");
[canvas.width, canvas.height] = [image.naturalWidth, image.naturalHeight];
canvas.getContext("2d").drawImage(image, 0, 0);
return image.complete && image.naturalWidth > 0 && canvas.toDataURL();
"""


class DriverService(Service):
    def __del__(self):
        """Selenium's would shut down whichever driver has the port by now."""


class Browser:
    """Elements are named by CSS selectors, and waited for."""

    def __init__(self, profile, enter=()):
        """`enter` is a command that runs it on a machine of a Lan."""
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        if enter:
            starter = profile.with_suffix(".sh")
            starter.write_text(f'#!/bin/sh\nexec {shlex.join(enter)} chromium --no-sandbox "$@"\n')
            starter.chmod(0o755)
            options.binary_location = str(starter)
            options.add_argument("--remote-debugging-pipe")
            options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        as_root = ["--no-sandbox"] if os.geteuid() == 0 else []  # It will not start otherwise.
        for flag in [*FLAGS, *as_root, f"--user-data-dir={profile}"]:
            options.add_argument(flag)
        # The port that Selenium would pick may go to another program before the driver listens.
        service = DriverService(shutil.which("chromedriver"), port=free_ports() + 99)
        self.driver = webdriver.Chrome(service=service, options=options)

    def all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def find(self, selector):
        return wait_until(lambda: self.all(selector), f"the page has {selector}")[0]

    def click(self, selector):
        def clicked():
            try:
                self.find(selector).click()
            except StaleElementReferenceException:  # It was redrawn just then.
                return False
            return True
        wait_until(clicked, f"{selector} is clicked")

    def texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)",
            selector)

    def attributes(self, selector, name):
        """Read in one call, since a redraw between two would leave the elements stale."""
        return wait_until(lambda: self.driver.execute_script(ATTRIBUTES, selector, name),
                          f"the page has {selector}")

    def expect(self, selector, text):
        wait_until(lambda: any(text in found for found in self.texts(selector)),
                   f"{selector} says {text!r}")

    def middle_x(self, selector):
        return self.driver.execute_script(
            "const box = document.querySelector(arguments[0]).getBoundingClientRect();"
            "return box.x + box.width / 2", selector)

    def actions(self):
        return webdriver.ActionChains(self.driver)

    def press(self, *keys):
        self.actions().send_keys(*keys).perform()

    def repeat_key(self, letter):
        """What a key that is being held sends, again and again."""
        self.driver.execute_cdp_cmd("Input.dispatchKeyEvent", {
            "type": "keyDown", "autoRepeat": True, "text": letter, "key": letter,
            "code": f"Key{letter.upper()}"})

    def value(self, selector):
        return self.driver.execute_script(
            "return document.querySelector(arguments[0])?.value", selector)

    def pixels(self, selector):
        return wait_until(lambda: self.driver.execute_script(PIXELS, self.find(selector)),
                          f"{selector} has loaded")

    def errors(self):
        """Uncaught exceptions and breaches of the content policy, since the last call."""
        return [entry["message"] for entry in self.driver.get_log("browser")
                if entry["source"] != "network"]


def sign_in(browser, cluster, name="ana"):
    """Returns the address of a gateway's web page."""
    token = cluster.json("token", name, "--dir", cluster.folder)["token"]
    page = f"http://{cluster.gateways[0].http}"
    browser.driver.get(f"{page}/cluster#token={token}")
    browser.expect(".account", name)
    return page

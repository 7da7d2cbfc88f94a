"""A webhook receiver and a sign-in provider from npm, which tests/e2e/outsiders wraps."""
import fcntl
import json
from pathlib import Path

from harness import SOURCE, Program, run, wait_until

FOLDER = SOURCE / "tests/e2e/outsiders"


def start_node(folder, script, *arguments, enter=()):
    """`enter` is a command that runs it on another machine."""
    lock, installed = FOLDER / "package-lock.json", FOLDER / "node_modules/.package-lock.json"
    with open(lock) as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        if not installed.exists() or installed.stat().st_mtime < lock.stat().st_mtime:
            run("npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund", env=None, cwd=FOLDER)
    folder.mkdir(exist_ok=True)
    words = [*enter, "node", FOLDER / script, *arguments]
    return Program(folder, Path(script).stem, words, None).start()


def replace(file, text):
    file.with_name("next").write_text(text)
    file.with_name("next").replace(file)


class Receiver:
    """Each hook has a path of its own, which is its name."""

    def __init__(self, folder, host="127.0.0.1", **where):
        self.folder = folder
        self.program = start_node(folder, "receiver.js", host, folder, **where)
        self.url = f"http://{host}:{self.program.wait_for('listening')[0]['port']}"

    def add_hook(self, cluster, name, *options):
        added = cluster.json("hook", "add", f"{self.url}/{name}", *options)
        (self.folder / f"{name}.secret").write_text(added["secret"])
        return added["id"]

    def answer(self, name, status):
        replace(self.folder / f"{name}.answer", str(status))

    def requests(self, name):
        return [each for each in self.program.events("request") if each["path"] == f"/{name}"]

    def taken(self, name):
        """The payloads of the requests that it has accepted, once for each id."""
        requests = self.requests(name)
        assert all(each["payload"] for each in requests), "a signature is wrong"
        return list({each["headers"]["webhook-id"]: each["payload"] for each in requests
                     if each["answer"] == "204"}.values())

    def wait_for(self, name, kind, count=1):
        def enough():
            events = [each["data"] for each in self.taken(name) if each["type"] == kind]
            return len(events) >= count and events
        return wait_until(enough, f"{name} has taken {count} {kind}")

    def close(self):
        self.program.kill()


class Provider:
    """`pages` are the web pages to which it may send a browser back."""

    SECRET = "s3cret: +/%"

    def __init__(self, folder, pages, host="127.0.0.1", **where):
        self.folder, self.accounts = folder, {}
        client = {"client_id": "tickrec", "client_secret": self.SECRET,
                  "redirect_uris": [f"{page}/signed-in" for page in pages]}
        self.program = start_node(folder, "provider.js", host, folder, json.dumps(client), **where)
        self.issuer = self.program.wait_for("listening")[0]["issuer"]

    def put(self, name, *groups, **claims):
        self.accounts[name] = {"email": f"{name}@larkspur.example", "groups": groups,
                               "email_verified": True, **claims}
        replace(self.folder / "accounts.json", json.dumps(self.accounts))

    def misbehave(self, fault):
        replace(self.folder / "fault", fault)

    def refreshes(self):
        return [each["status"] for each in self.program.events("refresh_token")]

    @staticmethod
    def sign_in(browser, name):
        """From a page of tickrec's that has the provider's button."""
        browser.click("button.provider")
        browser.find("input[name=login]").send_keys(name + "\n")

    def close(self):
        self.program.kill()

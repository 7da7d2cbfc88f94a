"""Drives obedient-server, whose source lists its settings and orders, with the game errand."""
import contextlib
import json
import os
import select
import signal
import subprocess

from harness import BIN, BUILD, PATIENCE_S, clean_environment, run

ERRAND, OTHER_ERRAND = (BUILD / f"tests/rerun/errand_{stride}.so" for stride in (1, 2))
PATIENCE_MS = 1000 * PATIENCE_S


class Server:
    def __init__(self, home, env=None, before="", opens=True, **settings):
        """Records to a folder unless `env` names a cluster. `before` is a line of shell."""
        self.home, self.uplinks, self.presses = home, [], 0
        self.env = env or clean_environment(home)
        settings = {"game": ERRAND, "folder": "" if env else home / "sessions", **settings}
        with open(home / "server.log", "ab") as log:
            self.process = subprocess.Popen(
                ["bash", "-c", f'{before}\nexec "$@"', "-", BIN / "obedient-server",
                 *(f"{key}={value}" for key, value in settings.items())],
                env=self.env, cwd=home, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        if opens:
            self.expect_open()

    def expect_open(self):
        assert self.hear() == "ok"
        self.session = self.describe()["session"]
        self.file = self.home / f"sessions/{self.session}.tickrec"
        self.uplink()

    def tell(self, *words):
        self.process.stdin.write("\t".join(map(str, words)).encode() + b"\n")
        self.process.stdin.flush()

    def hear(self):
        assert self.answers_within(2 * PATIENCE_S)
        return self.process.stdout.readline().decode().strip()

    def answers_within(self, seconds):
        return bool(select.select([self.process.stdout], [], [], seconds)[0])

    def ask(self, *words):
        self.tell(*words)
        return self.hear()

    def do(self, *words):
        assert self.ask(*words) == "ok"

    def step(self, order):
        self.do("act", order)
        self.do("play", 1)

    def begin_step(self, order):
        """For a step that does not end, or not yet."""
        self.do("act", order)
        self.tell("play", 1)

    def describe(self):
        return json.loads(self.ask("describe"))

    def uplink(self):
        """A descriptor of the present one."""
        self.uplinks.append(os.pidfd_open(self.describe()["uplink"]))
        return self.uplinks[-1]

    def signal_uplink(self, number):
        signal.pidfd_send_signal(self.uplink(), number)

    def press(self, lead=0):
        self.presses += 1
        self.do("press", self.presses, lead)

    def answer(self):
        """The outcome, any reason, and any mark."""
        return self.ask("answer", PATIENCE_MS).split()

    def save(self, lead=0):
        self.press(lead)
        outcome, *rest = self.answer()
        assert outcome == "saved", (outcome, rest)
        return rest[0]

    def finish(self):
        assert self.ask("finish", PATIENCE_MS) == "true"

    def wait(self):
        """Its exit code, once its uplink has saved the rest."""
        code = self.process.wait(PATIENCE_S)
        assert select.select(self.uplinks[-1:], [], [], PATIENCE_S)[0]
        return code

    def json(self, *arguments):
        return json.loads(run(BIN / "tickrec", *arguments, "--json", env=self.env).stdout)

    def expect_identical(self, *flags):
        assert self.json("rerun", self.file, *flags)["verdict"] == "identical"

    def close(self):
        self.process.kill()
        self.process.wait()
        for uplink in self.uplinks:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(uplink, signal.SIGKILL)
            os.close(uplink)


def room_environment(cluster, **more):
    return {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml"),
            "TICKREC_MACHINE": "rooms", **more}

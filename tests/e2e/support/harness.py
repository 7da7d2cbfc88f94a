"""Starts tickrec's programs as a user would, each cluster on a loopback address of its own."""
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from ports import claim_loopback_ip
from processes import children_of, kill_each, processes_with

SOURCE = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("TICKREC_TEST_BUILD", SOURCE / "build")).resolve()
BIN = BUILD / "bin"
PATIENCE_S = 120  # Only ends a hung test: no test asserts a speed.

OK, DIFFERS, COULD_NOT_RUN, REFUSED, CHECK_FAILED, INCONCLUSIVE = range(6)
CANNOT_BE_TESTED = 125
MOST_KEEPERS = 9
LOG_VARIABLE = "E2E_PROGRAM_LOG"  # It tells a Program's processes from all others.


def wait_until(condition, what, patience_s=PATIENCE_S):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)
    return value


def clean_environment(home, **more):
    """The environment without any of the user's own tickrec settings."""
    kept = {k: v for k, v in os.environ.items() if not k.startswith(("TICKREC_", "XDG_"))}
    return {**kept, "HOME": str(home), "PATH": f"{BIN}:{kept['PATH']}", **more}


def run(*arguments, env, code=OK, **options):
    """Runs a program to its end and checks its exit code, unless that is None."""
    done = subprocess.run([str(a) for a in arguments], env=env, capture_output=True, text=True,
                          timeout=options.pop("timeout", 5 * PATIENCE_S), **options)
    assert code in (None, done.returncode), \
        f"{done.args} exited with {done.returncode}:\n{done.stdout[-3000:]}\n{done.stderr[-3000:]}"
    return done


class Program:
    """A background process and its children. Its output goes to NAME.out and NAME.log."""

    def __init__(self, folder, name, arguments, env):
        self.name, self.arguments, self.env = name, [str(a) for a in arguments], env
        self.output, self.log = folder / f"{name}.out", folder / f"{name}.log"
        self.process = self.after_start = None

    def start(self):
        env = {**(self.env or os.environ), LOG_VARIABLE: str(self.log)}
        with open(self.output, "ab") as output, open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.arguments, env=env, stdin=subprocess.DEVNULL,
                                            stdout=output, stderr=log, start_new_session=True)
        if self.after_start:
            self.after_start(self)
        return self

    def signal(self, number):
        self.process.send_signal(number)

    def wait(self):
        return self.process.wait(PATIENCE_S)

    def wait_with_descendants(self):
        """The uplink of a room that has crashed goes on saving its mark."""
        code = self.wait()
        wait_until(lambda: not processes_with(LOG_VARIABLE, self.log), f"all of {self.name} ends")
        return code

    def stop(self):
        self.signal(signal.SIGTERM)
        return self.wait()

    def children(self):
        """The pids of its children, such as a room's uplink."""
        return children_of(self.process.pid)

    def kill(self):
        """SIGKILL for it and all that it started, as when its machine is lost."""
        if self.process is None:
            return
        if self.process.poll() is None:
            kill_each([-self.process.pid, *self.children()])
        else:
            kill_each(self.orphans_in_group())
        self.wait()

    def orphans_in_group(self):
        """Once it has ended, its group's id may pass to a program of another test."""
        try:
            os.killpg(self.process.pid, 0)
        except OSError:
            return
        for pid in processes_with(LOG_VARIABLE, self.log):
            with contextlib.suppress(ProcessLookupError):
                if os.getpgid(pid) == self.process.pid:
                    yield pid

    def events(self, kind=None):
        """The JSON lines that it has printed so far."""
        whole_lines = self.output.read_text().split("\n")[:-1]
        events = [json.loads(line) for line in whole_lines if line.startswith("{")]
        return [event for event in events if kind in (None, event.get("event"))]

    def wait_for(self, kind, count=1):
        """The first `count` events of a kind."""
        def enough():
            ended = self.process.poll() is not None
            events = self.events(kind)
            assert len(events) >= count or not ended, f"{self.name} ended: {self.log.read_text()}"
            return len(events) >= count and events[:count]
        return wait_until(enough, f"{self.name} prints {count} {kind}")


def has_all_keepers(status):
    """Also true where there is no ledger: on too few machines, or in the release before it."""
    machines = len({recorder["machine"] for recorder in status["recorders"]})
    if machines < status["copies"] or "ledger" not in status:
        return True
    wanted = min(MOST_KEEPERS, machines - 1 + machines % 2)
    return status["ledger"]["confirmed"] and len(status["ledger"]["keepers"]) >= wanted


class Cluster:
    """Servers are named recorder-1, gateway-1 and so on, and each is a machine of that name.

    Other keyword arguments are settings for the servers.
    """

    def __init__(self, folder, recorders=5, gateways=2, workers=0, ip=None, **settings):
        self.folder, self.programs = folder, []
        self.settings = {"budget": "1GB", **settings}
        self.ip, self.claim = (ip, None) if ip else claim_loopback_ip()
        self.config = folder / "operator.toml"
        self.unsent = folder / ".local/state/tickrec-unsent"
        self.env = clean_environment(folder, TICKREC_CONFIG=str(self.config))
        self.servers, self.spawned = {}, itertools.count(1)
        self.gateways = [self.add("gateway") for _ in range(gateways)]
        self.recorders = [self.add("recorder") for _ in range(recorders)]
        self.workers = [self.add("worker") for _ in range(workers)]

    def add(self, role, admitted=True, **settings):
        """A server that is not started yet. It also has .listen, .http and .data.

        If others have been started by now, an operator admits it once it has been too.
        """
        name = f"{role}-{1 + sum(name.startswith(role) for name in self.servers)}"
        port = 21000 + 2 * len(self.servers)
        own = {"listen": f"{self.ip}:{port}", "http": f"{self.ip}:{port + 1}",
               "data": self.folder / name}
        flags = {"config": self.folder / "server.toml", "machine": name,
                 **own, **self.settings, **settings}
        words = [f"--{key.replace('_', '-')}={value}" for key, value in flags.items()]
        server = Program(self.folder, name, [BIN / "tickrec", role, *words], self.env)
        vars(server).update(own)
        if admitted and role != "worker" and any(s.process for s in self.servers.values()):
            server.after_start = self.admit
        self.servers[name] = server
        self.programs.append(server)
        return server

    def admit(self, server):
        """In the background, as a provisioning script would. A fenced copy is refused."""
        server.after_start = None
        script = ("for _ in $(seq 100); do tickrec admit $0 && break; "
                  f"[ $? = {REFUSED} ] && break; sleep 1; done")
        self.programs.append(Program(self.folder, f"admit-{server.name}",
                                     ["sh", "-c", script, server.listen], self.env).start())

    def init(self):
        run(BIN / "tickrec", "init", self.folder, env=clean_environment(self.folder),
            *["--gateways", ",".join(gateway.listen for gateway in self.gateways)],
            *["--recorders", ",".join(recorder.listen for recorder in self.recorders)])
        return self

    def start(self):
        """Returns once the ledger has all its keepers, and every gateway knows every server."""
        for server in self.init().servers.values():
            if server not in self.workers:
                server.start()
        self.wait_ready()
        # A recorder that misses a worker's first word does not name it for up to 6 s.
        for worker in self.workers:
            worker.start()
        self.wait_for_status(lambda status: has_all_keepers(status)
                             and len(status["workers"]) >= len(self.workers), "has a whole cluster")
        return self

    def wait_for_status(self, condition, what):
        """Until each gateway's answer to `status` has met the condition."""
        def is_met(gateway):
            status = self.json("status", "--gateways", gateway.listen, code=None)
            return "recorders" in status and condition(status)
        for gateway in self.gateways:
            wait_until(lambda: is_met(gateway), f"{gateway.name} {what}")

    def wait_ready(self):
        """Until every gateway has heard from every recorder."""
        def all_up(status):
            return sum(bool(each["up"]) for each in status["recorders"]) >= len(self.recorders)
        self.wait_for_status(all_up, "knows every recorder")

    def wait_for_ledger(self):
        """Until every recorder is heard, and the ledger answers and has all its keepers."""
        self.wait_ready()
        self.wait_for_status(has_all_keepers, "hears a ledger that has all its keepers")

    def wait_until_in_use(self):
        """New servers need admission from then on, which is about 2 s after the first mark."""
        wait_until(lambda: any("the set-up is over" in g.log.read_text() for g in self.gateways),
                   "the cluster is in use")

    def tickrec(self, *arguments, code=OK, **options):
        """Runs a command as the operator."""
        return run(BIN / "tickrec", *arguments, env=self.env, code=code, **options)

    def json(self, *arguments, code=OK):
        return json.loads(self.tickrec(*arguments, "--json", code=code).stdout)

    def spawn(self, program, *arguments, **environment):
        """Starts a program of build/bin with a room's settings, on a machine of its own."""
        name = f"{Path(program).name}-{next(self.spawned)}"
        env = {**self.env, "TICKREC_CONFIG": str(self.folder / "room.toml"),
               "TICKREC_MACHINE": name, **environment}
        started = Program(self.folder, name, [BIN / program, *arguments], env).start()
        self.programs.append(started)
        return started

    def room(self, *arguments, **environment):
        """Starts a synthetic room; see synthetic-room --help."""
        return self.spawn("synthetic-room", *arguments, **environment)

    def close(self):
        for program in reversed(self.programs):
            program.kill()
        shutil.rmtree(self.unsent, ignore_errors=True)  # Or an uplink would try it for good.
        if self.claim:
            self.claim.close()

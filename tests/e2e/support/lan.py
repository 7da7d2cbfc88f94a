"""Named machines on a private network, made of namespaces. Nothing in it can reach the outside."""
import socket
import subprocess
import sys

from harness import Program, clean_environment, run

SEND_A_SOCKET = """import socket, sys
made = socket.socket(*map(int, sys.argv[1:]))
socket.send_fds(socket.socket(fileno=0), [b"."], [made.fileno()])"""
BOOT_ID = "/proc/sys/kernel/random/boot_id"


class Machine:
    """Its namespaces last as long as one idle process."""

    def __init__(self, folder, name, *unshare):
        self.folder, self.name, self.programs = folder / name, name, []
        self.folder.mkdir(parents=True)
        self.env = clean_environment(self.folder)
        self.env.pop("container", None)
        self.env["PATH"] += ":/usr/sbin"
        self.idler = subprocess.Popen([*unshare, "--net", "--uts", "--mount", "cat"],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.idler.stdin.write(b"\n")
        assert self.idler.stdout.read(1), "this system does not allow user namespaces"
        self.enter = ["nsenter", f"--target={self.idler.pid}", "--user", "--preserve-credentials",
                      "--net", "--uts", "--mount", f"--wdns={self.folder}"]

    def shell(self, script, **options):
        return run(*self.enter, "sh", "-ec", script, env=self.env, **options)

    def start(self, command):
        name = f"program-{len(self.programs)}"
        arguments = [*self.enter, "sh", "-c", f"exec env {command}"]
        self.programs.append(Program(self.folder, name, arguments, self.env).start())
        return self.programs[-1]

    def socket(self, family=socket.AF_INET, kind=socket.SOCK_STREAM, protocol=0):
        """A socket on this machine's network, for the test to use."""
        ours, theirs = socket.socketpair()
        run(*self.enter, sys.executable, "-c", SEND_A_SOCKET, int(family), int(kind), protocol,
            env=self.env, stdin=theirs)
        return socket.socket(family, kind, protocol, socket.recv_fds(ours, 1, 1)[1][0])

    def close(self):
        for program in self.programs:
            program.kill()
        self.idler.communicate()


class Lan:
    """Each machine knows the others by name, and has an empty /srv of its own."""

    def __init__(self, folder):
        self.folder, self.machines = folder, []
        self.switch = Machine(folder, "switch", "unshare", "--user", "--map-root-user")
        self.switch.shell("ip link add switch up type bridge")
        (folder / "hosts").write_text("127.0.0.1 localhost\n")

    def add(self, name, is_container=False):
        """A container has this kernel's boot id."""
        machine = Machine(self.folder, name, *self.switch.enter, "unshare")
        self.machines.append(machine)
        machine.ip = f"10.0.0.{len(self.machines)}"
        with open(self.folder / "hosts", "a") as hosts:
            hosts.write(f"{machine.ip} {name}\n")
        self.switch.shell(f"ip link add {name} type veth peer name eth0 netns {machine.idler.pid}\n"
                          f"ip link set {name} master switch up")
        machine.shell(f"hostname {name}; mkdir srv; mount --bind srv /srv\n"
                      f"mount --bind {self.folder}/hosts /etc/hosts; ip link set lo up\n"
                      f"ip address add {machine.ip}/24 dev eth0; ip link set eth0 up")
        if not is_container:
            machine.shell(f"echo {name} > boot_id; mount --bind boot_id {BOOT_ID}\n"
                          "mount -t tmpfs tmpfs /run")  # It may tell of a container's manager.
        return machine

    def close(self):
        for machine in [*self.machines, self.switch]:
            machine.close()

"""Starts the pods of packaging/kubernetes in namespaces, with what their manifests say.

A container gets its command, variables, volumes, user and privileges, and is process 1 on a root
of its own. Nothing schedules it, and no resource limit or seccomp profile applies.
"""
import http.client
import os
import re
import shlex
import shutil
import signal
import ssl

import yaml

from harness import BIN, BUILD, PATIENCE_S, SOURCE, Program, wait_until

FOLDER = SOURCE / "packaging/kubernetes"


def manifests(*files):
    return {(each["kind"], each["metadata"]["name"]): each
            for file in files for each in yaml.safe_load_all((FOLDER / file).read_text())}


class Pod:
    def __init__(self, kubernetes, name, node, template, subdomain=None, claims=(), arguments=(),
                 is_cut_off=False):
        self.kubernetes, self.name, self.node, self.subdomain = kubernetes, name, node, subdomain
        self.template, self.spec, self.claims = template, template["spec"], claims
        self.machine = kubernetes.lan.add(f"pod{len(kubernetes.lan.machines)}", is_container=True)
        self.machine.shell(f"hostname {name}")
        if is_cut_off:
            self.cut_off()
        self.volumes = {each["name"]: self.volume(each) for each in self.spec["volumes"]}
        for claim in (each["metadata"]["name"] for each in claims):
            self.volumes[claim] = kubernetes.folder / f"{claim}-{name}"
        for container in self.spec.get("initContainers", []):
            program = self.run(container)
            assert program.wait() == 0, program.log.read_text()
        [self.container] = self.spec["containers"]
        self.program = self.run(self.container, arguments)
        self.is_ready = False
        kubernetes.pods[name] = self
        kubernetes.publish()

    def volume(self, volume):
        if "secret" in volume:
            secret = self.kubernetes.secrets.get(volume["secret"]["secretName"])
            assert secret or volume["secret"].get("optional")
            return secret or self.machine.folder / volume["name"]
        if "hostPath" in volume:
            return self.kubernetes.folder / self.node / volume["hostPath"]["path"].lstrip("/")
        assert "emptyDir" in volume
        return self.machine.folder / volume["name"]

    def variables(self, container):
        fields = {"metadata.name": self.name, "metadata.namespace": self.kubernetes.namespace,
                  "spec.nodeName": self.node, "status.podIP": self.machine.ip}
        known = {}
        for source in (each["configMapRef"] for each in container.get("envFrom", [])):
            assert source["name"] in self.kubernetes.config_maps or source.get("optional")
            known.update(self.kubernetes.config_maps.get(source["name"], {}))
        for each in container.get("env", []):
            known[each["name"]] = (
                fields[each["valueFrom"]["fieldRef"]["fieldPath"]] if "valueFrom" in each
                else re.sub(r"\$\((\w+)\)", lambda name: known[name[1]], each["value"]))
        return {"PATH": f"/opt/bin:{BIN}:/usr/bin", "HOME": "/", **known}

    def run(self, container, arguments=()):
        security = {**self.spec.get("securityContext", {}), **container["securityContext"]}
        assert security["capabilities"] == {"drop": ["ALL"]}
        assert not security["allowPrivilegeEscalation"]
        root = self.machine.folder / f"root-{container['name']}"
        self.kubernetes.unpack_image(root)
        steps = [f"mount --bind {root} {root}", f"mount -t proc proc {root}/proc",
                 *(f"mount --rbind /{name} {root}/{name}" for name in ("usr", "dev", "sys")),
                 f"mount -t tmpfs -o size=64m tmpfs {root}/dev/shm",
                 f"mount --bind {self.kubernetes.hosts} {root}/etc/hosts"]
        for mount in container["volumeMounts"]:
            source, target = self.volumes[mount["name"]], f"{root}{mount['mountPath']}"
            source.mkdir(parents=True, exist_ok=True)
            steps += [f"mkdir -p {target}", f"mount --bind {source} {target}"]
            steps += [f"mount -o remount,bind,ro {target}"] * mount.get("readOnly", False)
        steps += [f"mkdir -p {root}{BUILD}", f"mount --bind {BUILD} {root}{BUILD}"]
        if security.get("readOnlyRootFilesystem"):
            steps.append(f"mount -o remount,bind,ro {root}")
        command = [
            "unshare", f"--map-user={security['runAsUser']}", "--keep-caps", f"--root={root}",
            f"--map-group={security['runAsGroup']}",
            "setpriv", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all",
            "env", *map("=".join, self.variables(container).items()),
            *container["command"], *container.get("args", []), *map(str, arguments)]
        script = "\n".join([*steps, f"exec {shlex.join(command)}"])
        words = [*self.machine.enter, "unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
                 "sh", "-ec", script]
        self.machine.programs.append(
            Program(self.machine.folder, container["name"], words, self.machine.env).start())
        return self.machine.programs[-1]

    def passes_probe(self):
        assert self.program.process.poll() is None, self.program.log.read_text()
        probe = self.container["readinessProbe"]["httpGet"]
        [port] = [each["containerPort"] for each in self.container["ports"]
                  if each["name"] == probe["port"]]
        connection = http.client.HTTPConnection(self.machine.ip, port)
        connection.sock = self.kubernetes.desk.socket()
        try:
            connection.sock.settimeout(PATIENCE_S)
            connection.sock.connect((self.machine.ip, port))
            if probe.get("scheme") == "HTTPS":  # The kubelet checks no certificate.
                connection.sock = ssl._create_unverified_context().wrap_socket(connection.sock)
            connection.request("GET", probe["path"])
            return 200 <= connection.getresponse().status < 400
        except OSError:
            return False
        finally:
            connection.close()

    def wait_ready(self):
        self.is_ready = wait_until(self.passes_probe, f"{self.name} is ready")
        self.kubernetes.publish()

    def cut_off(self):
        self.kubernetes.lan.switch.shell(f"ip link delete {self.machine.name}")

    def signal(self, number):
        """For process 1 alone."""
        [first] = self.program.children()
        os.kill(first, number)

    def delete(self):
        """Returns the container's exit code."""
        self.signal(signal.SIGTERM)
        code = self.program.wait()
        self.cut_off()
        del self.kubernetes.pods[self.name]
        self.kubernetes.publish()
        return code

    def replace(self, node=None):
        """The new pod has the same name and claims, and another address."""
        assert self.delete() == 0, self.program.log.read_text()
        pod = Pod(self.kubernetes, self.name, node or self.node, self.template, self.subdomain,
                  self.claims)
        pod.wait_ready()
        return pod


class Kubernetes:
    """`desk` is a machine that can reach every pod, and shares the cluster's DNS."""

    def __init__(self, lan):
        self.lan, self.folder, self.hosts = lan, lan.folder, lan.folder / "hosts"
        self.desk, self.pods, self.secrets, self.config_maps = lan.add("desk"), {}, {}, {}
        self.outside = {}  # The addresses of other names that its DNS knows.
        kustomization = yaml.safe_load((FOLDER / "kustomization.yaml").read_text())
        self.namespace = kustomization["namespace"]
        self.objects = manifests(*kustomization["resources"])

    def create_secret(self, name, file):
        self.secrets[name] = self.folder / f"secret-{name}"
        self.secrets[name].mkdir(exist_ok=True)
        shutil.copy(file, self.secrets[name])

    def unpack_image(self, root):
        """This machine's /usr and this build stand for the image."""
        for name in "dev etc game opt/bin proc sys tmp usr var/tmp".split():
            (root / name).mkdir(parents=True)
        for name in ("bin", "lib", "lib64"):
            (root / name).symlink_to(f"usr/{name}")
        (root / "etc/hosts").touch()
        (root / "etc/nsswitch.conf").write_text("hosts: files\n")
        (root / "game/server").symlink_to(BIN / "synthetic-room")
        shutil.copy(FOLDER / "run-room", root / "opt/bin")

    def publish(self):
        """A pod has a name only under a headless service that selects it."""
        lines = ["127.0.0.1 localhost", *(f"{ip} {name}" for name, ip in self.outside.items())]
        for pod in (pod for pod in self.pods.values() if pod.subdomain):
            service = self.objects["Service", pod.subdomain]["spec"]
            if (service["clusterIP"] == "None"
                    and service["selector"].items() <= pod.template["metadata"]["labels"].items()
                    and (pod.is_ready or service.get("publishNotReadyAddresses"))):
                domain = f"{pod.subdomain}.{self.namespace}.svc.cluster.local"
                lines.append(f"{pod.machine.ip} {pod.name}.{domain}")
        with open(self.hosts, "r+") as hosts:  # In place, since it is mounted.
            hosts.write("\n".join([*lines, ""]).ljust(2000) + "\n")

    def apply(self, nodes):
        for (kind, name), manifest in self.objects.items():
            spec = manifest["spec"]
            if kind == "StatefulSet":
                for number in range(spec["replicas"]):
                    Pod(self, f"{name}-{number}", nodes[number], spec["template"],
                        spec["serviceName"], spec["volumeClaimTemplates"])
            elif kind == "DaemonSet":
                for number, node in enumerate(nodes):
                    Pod(self, f"{name}-{number}", node, spec["template"])
        for pod in self.pods.values():
            pod.wait_ready()

    def game_server(self, node, *arguments, **how):
        """A pod of the Fleet, without Agones' sidecar."""
        [fleet] = manifests("agones/fleet.yaml").values()
        template = fleet["spec"]["template"]["spec"]["template"]
        return Pod(self, f"game-{len(self.lan.machines)}", node, template, arguments=arguments,
                   **how)

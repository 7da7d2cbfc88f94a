"""Uses tickrec from its package, outside the checkout, as a studio would."""
import json
import re
import shutil

from harness import BUILD, SOURCE, clean_environment, run

COMPILERS = {"g++": "gcc", "clang++-19": "clang-19"}


class Studio:
    """A folder with tickrec installed and a copy of examples/."""

    def __init__(self, folder, compiler="g++", package="TGZ"):
        self.folder, self.compiler, self.source = folder, compiler, folder / "examples"
        self.env = clean_environment(folder)
        self.env["PATH"] = f"{folder}/installed/bin:/usr/bin:/bin"
        self.install(package)
        shutil.copytree(SOURCE / "examples", self.source)

    def install(self, package):
        """Packs the build as a DEB or a TGZ, and unpacks that where it does not expect to be."""
        self.run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", "dist", "-G", package)
        [file] = self.folder.glob("dist/tickrec*")
        (self.folder / "unpacked").mkdir()
        if package == "DEB":
            self.run("dpkg-deb", "--extract", file, "unpacked")
        else:
            self.run("tar", "-xf", file, "-C", "unpacked")
        [top] = (self.folder / "unpacked").iterdir()
        top.rename(self.folder / "installed")

    def run(self, *arguments, **options):
        return run(*arguments, env=self.env, cwd=self.folder, **options)

    def build(self, name, flags, *targets):
        self.run("cmake", "-S", self.source, "-B", name, "-G", "Ninja",
                 f"-DCMAKE_PREFIX_PATH={self.folder}/installed", f"-DCMAKE_CXX_FLAGS={flags}",
                 f"-DCMAKE_CXX_COMPILER={self.compiler}",
                 f"-DCMAKE_C_COMPILER={COMPILERS[self.compiler]}")
        self.run("ninja", "-C", name, *targets)

    def record(self, game):
        output = self.run("build/example-server", f"build/{game}.so", "sessions", errors="replace")
        return re.search(r"saved mark \w+ in (\S+)", output.stdout)[1]

    def rerun(self, *arguments, **options):
        return json.loads(self.run("tickrec", "rerun", *arguments, "--json", **options).stdout)

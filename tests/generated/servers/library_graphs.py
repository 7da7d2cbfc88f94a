"""A server with a random graph of libraries and modules, which share, hide and clash over names."""
NAMES = ["aim", "bite", "cast", "dash"]
COMPILERS = ["g++", "clang++-19"]
COMPILE_OPTIONS = ["-O0", "-O2", "-O2 -flto", "-O1 -fvisibility=hidden",
                   "-O0 -fvisibility-inlines-hidden"]
LIBRARY_OPTIONS = ["", "", "-Wl,-Bsymbolic", "-Wl,-Bsymbolic-functions", "-Wl,--gc-sections",
                   "-Wl,--version-script=entries.map"]
PROGRAM_OPTIONS = ["", "-rdynamic", "-rdynamic", "-Wl,--version-script=entries.map"]
HEAD = """#include <dlfcn.h>
#include <cstdio>
#define OFFERED extern "C" __attribute__((visibility("default")))
extern "C" int from_archive();
inline int& singleton() { static int count; return count; }
"""


class Part:
    def __init__(self, dice, name, needs):
        self.name, self.needs, self.value = name, needs, dice.randrange(10, 99) * 100
        self.defined = dice.sample(NAMES, dice.randrange(len(NAMES)))
        self.used = [f"{name}()" for name in self.defined] + [
            text for text in ("from_archive()", "++singleton()", "++own", "++of_thread")
            if dice.random() < 0.3]
        self.compile_options = dice.choice(COMPILE_OPTIONS)
        self.link_options = dice.choice(PROGRAM_OPTIONS if name == "server" else LIBRARY_OPTIONS)
        self.used += [f"{name}()" for part in needs for name in part.exported()
                      if dice.random() < 0.5]
        self.file = name if name == "server" else f"lib{name}.so"

    def loaded(self):
        return {self}.union(*(part.loaded() for part in self.needs))

    def exported(self):
        hides = "=hidden" in self.compile_options or "entries.map" in self.link_options
        return [] if hides else self.defined

    def source(self):
        lines = [HEAD, *(f'extern "C" int {name}();' for name in NAMES),
                 *(f"OFFERED void enter_{part.name}();" for part in self.needs),
                 f"static int own = {self.value}; static thread_local int of_thread = 7;"]
        for name in self.defined:
            lines += [f"int {name}_count = {self.value};",
                      f"int {name}() {{ return ++{name}_count + {self.value}00; }}"]
        lines += [f'static struct Global_{self.name} {{ Global_{self.name}() {{ puts("{self.name} '
                  f'is made"); }} ~Global_{self.name}() {{ puts("{self.name} ends"); }} }} global;',
                  f'__attribute__((destructor)) static void down() {{ puts("{self.name} down"); }}',
                  f"OFFERED void enter_{self.name}() {{",
                  *(f'  printf("{self.name}: {text} %d\\n", {text});' for text in self.used),
                  *(f"  enter_{part.name}();" for part in self.needs), "}"]
        return "\n".join(lines) + "\n"

    def commands(self, compiler):
        driver = f"tickrec-cc --server {compiler} {self.compile_options}"
        shared = "" if self.name == "server" else "-shared"
        needs = " ".join(f"-l{part.name}" for part in self.needs)
        return (f"{driver} -c {self.name}.cpp\n{driver} {shared} {self.link_options} {self.name}.o "
                f"-L. -Wl,--no-as-needed {needs} common.a '-Wl,-rpath,$ORIGIN' -o {self.file}\n")


def main_of(dice, modules):
    lines, handles = ["int main() {", "  enter_server();"], []
    for number in range(dice.randrange(2, 12) if modules else 0):
        if handles and dice.random() < 0.5:
            lines.append(f"  dlclose({handles.pop(dice.randrange(len(handles)))});")
            continue
        part = dice.choice(modules)
        binding = dice.choice(["RTLD_NOW", "RTLD_LAZY"])
        handles.append(f"handle{number}")
        lines += [f'  void* {handles[-1]} = dlopen("./{part.file}", {binding});',
                  f'  ((void (*)())dlsym({handles[-1]}, "enter_{part.name}"))();']
        lines += [f'  printf("%d\\n", ((int (*)())dlsym({handles[-1]}, "{name}"))());'
                  for name in part.exported()[:1]]
    lines += [f"  dlclose({handle});" for handle in handles if dice.random() < 0.7]
    return "\n".join([*lines, "}\n"])


def builds(dice):
    """Yields the files, the script and the modules of a build, and then of one part's rebuild."""
    compiler, parts = dice.choice(COMPILERS), []
    for number in range(dice.randrange(1, 6)):
        parts.append(Part(dice, f"part{number}", dice.sample(parts, dice.randint(0, len(parts)))))
    server = Part(dice, "server", dice.sample(parts, dice.randint(0, min(2, len(parts)))))
    modules = dice.sample(parts, dice.randint(0, min(3, len(parts))))
    files = {f"{part.name}.cpp": part.source() for part in parts}
    files["server.cpp"] = server.source() + main_of(dice, modules)
    files["common.c"] = "int from_archive(void) { static int count; return ++count; }\n"
    files["entries.map"] = "{ global: enter_*; local: *; };\n"
    script = "tickrec-cc --server gcc -c common.c\nar rc common.a common.o\n" + "".join(
        part.commands(compiler) for part in [*parts, server])
    yield files, script, [part.file for part in modules]
    changed = dice.choice(parts)
    changed.value += 50
    yield ({f"{changed.name}.cpp": changed.source()}, changed.commands(compiler),
           [part.file for part in modules])

"""Each program runs on the real libc and kernel, and then recorded. Both must print the same."""
import socket

import pytest

from servers import ServerDesk


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    desk, programs = ServerDesk(tmp_path_factory.mktemp("programs")), {}
    return lambda name: programs.get(name) or programs.setdefault(name, desk.build(f"{name}.cpp"))


def has_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.parametrize("part, address", [
    ("udp", "127.0.0.1"), ("tcp", "127.0.0.1"), ("flood", "127.0.0.1"), ("udp", "::1"),
    ("tcp", "::1")])
def test_sockets(servers, built, part, address):
    if ":" in address and not has_ipv6():
        pytest.skip("this machine has no IPv6")
    servers.expect_as_plain(built("sockets"), part, address)


@pytest.mark.parametrize("part", ["pipes", "pairs", "counters", "select", "epoll", "console",
                                  "streams"])
def test_other_descriptors(servers, built, part):
    servers.expect_as_plain(built("descriptors"), part, typed="map canyon\nquit\n")


@pytest.mark.parametrize("part", ["names", "accounts", "options", "encodings", "texts",
                                  "signals", "process"])
def test_the_rest_of_libc(servers, built, part):
    servers.expect_as_plain(built("libc"), part)


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_module_starts_afresh_each_time_that_it_is_opened(servers, compiler):
    modules = [servers.build("module.cpp", "-shared", f'-DNAME="{name}"', name=f"{name}.so",
                             compiler=compiler) for name in ("rules", "bots")]
    server = servers.build("module_user.cpp", "-rdynamic", compiler=compiler)
    servers.expect_as_plain(server, *modules, flags=[f"--module={module}" for module in modules])


def test_an_import_that_ends_the_write_marks_leaves_errno_alone(servers):
    servers.expect_as_plain(servers.build_text("versions.c", """
        #define _GNU_SOURCE
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int (*volatile compare)(const char*, const char*) = strverscmp;
        int main(void) {
          usleep(100000);
          const int order = compare("1.9", "1.10");
          printf("%d %d\\n", order < 0, errno);
        }"""))


def test_strptime_is_as_in_utc(servers):
    program = servers.build_text("server.cpp", """
        #include <cstdio>
        #include <ctime>
        #include <initializer_list>
        tm at;
        int main() {
          const char* const cases[][2] = {
              {"2020-03-04 05:06 PM", "%Y-%m-%d %I:%M %p"}, {"x", "%s"}, {"13", "%m"},
              {"Tue, 9 Feb 21 +0130!", "%a, %d %b %y %z"},
              {"at 1700000000 or 7", "at %s or %H"}, {"%s 86400", "%%s %s"}};
          for (const auto [text, format] : cases) {
            const char* const end = strptime(text, format, &(at = {}));
            for (const long part : {end ? end - text : -1, timegm(&at), at.tm_gmtoff})
              printf("%ld ", part);
          }
        }""")
    servers.env["TZ"] = "UTC"
    wanted = servers.expect_as_plain(program).stdout
    servers.env["TZ"] = "AAA-5"
    assert servers.record(program).stdout == wanted


def test_statfs(servers):
    servers.expect_as_plain(servers.build_text("server.cpp", """
        #include <fcntl.h>
        #include <sys/statvfs.h>
        #include <sys/vfs.h>
        #include <cerrno>
        #include <cstdio>
        struct statfs disk;
        struct statvfs space;
        void say(int result) {
          printf("%d %lx %ld %ld %lx %d\\n", result < 0 ? errno : 0, disk.f_type, disk.f_bsize,
                 disk.f_namelen, disk.f_flags, disk.f_bavail > 0);
        }
        int main() {
          say(statfs(".", &disk)), say(statfs("/proc", &disk)), say(statfs("missing", &disk));
          const int file = open("save", O_CREAT | O_WRONLY, 0600);
          say(fstatfs(file, &disk)), say(fstatfs(99, &disk));
          remove("save"), say(fstatvfs(file, &space)), printf("%lu\\n", space.f_namemax);
        }"""))

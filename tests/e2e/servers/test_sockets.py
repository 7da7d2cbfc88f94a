"""No byte that a recorded server's socket has accepted is dropped, or sent to a stranger."""
import re
import socket

import pytest

from harness import wait_until
from ports import free_ports
from servers import session_in

HEAD = """
    #include <arpa/inet.h>
    #include <errno.h>
    #include <poll.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <tickrec/server.h>
    #include <unistd.h>
    #include <thread>
    char bytes[60000];
    sockaddr_in here{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    sockaddr* const address = (sockaddr*)&here;
    socklen_t size = sizeof here;
    int open_port(int type) {
      const int port = socket(AF_INET, type, 0);
      if (bind(port, address, size) != 0) exit(9);
      getsockname(port, address, &size);
      listen(port, 1);
      setvbuf(stdout, nullptr, _IOLBF, 0);
      return port;
    }
    int first_client() {
      const int port = open_port(SOCK_STREAM);
      printf("port %d\\n", ntohs(here.sin_port));
      return accept(port, nullptr, nullptr);
    }
"""


def build(servers, text):
    return servers.build_text("server.cpp", HEAD + text)


def number_after(word, server):
    return int(wait_until(lambda: re.search(rf"{word} (\d+)\n", server.output.read_text()),
                          f"it prints {word}")[1])


def test_exit_waits_for_a_client_that_has_paused(servers):
    server = servers.start_recording(build(servers, """
        int main() {
          const int client = first_client();
          long sent = 0;
          for (pollfd room{client, POLLOUT}; poll(&room, 1, 200) > 0;)
            sent += send(client, bytes, sizeof bytes, MSG_DONTWAIT);
          printf("sent %ld\\n", sent);
        }"""))
    with socket.create_connection(("127.0.0.1", number_after("port", server))) as client:
        wait_until(lambda: "last bytes" in server.log.read_text()
                   or server.process.poll() is not None, "it has exited")
        assert len(client.makefile("rb").read()) == number_after("sent", server)
    assert server.wait() == 0


def test_a_peek_waits_for_all_that_it_asks(servers):
    servers.expect_as_plain(build(servers, """
        int main() {
          const int port = open_port(SOCK_STREAM), out = socket(AF_INET, SOCK_STREAM, 0);
          connect(out, address, size);
          const int in = accept(port, nullptr, nullptr);
          std::jthread sender([=] {
            send(out, "abc", 3, 0), usleep(200000), send(out, "defgh", 5, 0), close(out);
          });
          printf("%zd\\n", recv(in, bytes, 8, MSG_PEEK | MSG_WAITALL));
          printf("%zd\\n", recv(in, bytes, 9, MSG_PEEK | MSG_WAITALL));
        }"""))


def test_a_socket_is_in_each_group_that_it_has_joined(servers):
    servers.expect_as_plain(build(servers, """
        int main() {
          const int in = socket(AF_INET, SOCK_DGRAM, 0), out = socket(AF_INET, SOCK_DGRAM, 0);
          const in_addr loopback = here.sin_addr;
          const auto change = [&](int option, int group) {
            const ip_mreq request{{htonl(0xeffe0000 + group)}, loopback};
            const int result = setsockopt(in, IPPROTO_IP, option, &request, sizeof request);
            printf("%d\\n", result == 0 ? 0 : errno);
          };
          for (int group : {1, 2, 3, 2}) change(IP_ADD_MEMBERSHIP, group);
          for (int group : {2, 2}) change(IP_DROP_MEMBERSHIP, group);
          here.sin_addr = {};
          bind(in, address, size), getsockname(in, address, &size);
          setsockopt(out, IPPROTO_IP, IP_MULTICAST_IF, &loopback, sizeof loopback);
          for (char group : {1, 3}) {
            here.sin_addr = {htonl(0xeffe0000 + group)};
            sendto(out, &group, 1, 0, address, size);
            pollfd mail{in, POLLIN};
            if (poll(&mail, 1, 5000) > 0 && recv(in, bytes, 1, 0)) printf("heard %d\\n", *bytes);
          }
        }"""))


def test_a_world_is_restored_after_a_step_that_filled_its_output(servers):
    done = servers.record(build(servers, """
        int main() {
          const int port = open_port(SOCK_DGRAM), sink = socket(AF_INET, SOCK_DGRAM, 0);
          here.sin_port = 0;
          bind(sink, address, size), getsockname(sink, address, &size);
          connect(sink, address, size);  // So it hears only itself.
          for (int count = 0; count < 1200; ++count)
            sendto(port, bytes, sizeof bytes, 0, address, size);
        }"""))
    servers.expect_exact(done.file)


def test_no_socket_of_a_take_over_sends_to_an_old_client(servers):
    port = free_ports()
    live = servers.start_recording(build(servers, """
        int main(int, char** words) {
          here.sin_port = htons(atoi(words[1]));
          const int in = open_port(SOCK_DGRAM), out = socket(AF_INET, SOCK_DGRAM, 0);
          printf("port %d\\n", ntohs(here.sin_port));
          recvfrom(in, bytes, 1, 0, address, &size);
          for (int frame = 0;; ++frame) {
            sendto(out, "s", 1, 0, address, size), usleep(33000);
            printf("frame %d\\n", frame);
          }
        }"""), port)
    with socket.socket(type=socket.SOCK_DGRAM) as player:
        player.bind(("127.0.0.1", port + 1))
        player.sendto(b"h", ("127.0.0.1", number_after("port", live)))
        wait_until(lambda: "frame 5" in live.output.read_text(), "it has played")
        live.stop()
    with socket.socket(type=socket.SOCK_DGRAM) as player:
        player.bind(("127.0.0.1", port + 1))
        taken = servers.start("rerun", session_in(live.folder), "--to", 3, "--take-over", "--trust",
                              "--", "tickrec", "record", "--folder", "sessions")
        wait_until(lambda: "frame 20" in taken.output.read_text(), "it has played on")
        taken.stop()
        player.sendto(b"mine", player.getsockname())
        assert player.recv(9) == b"mine"


def take_over_after(word, servers, live):
    """Waits until the new server has played on, and gives the live one's last frame."""
    frame = number_after(word, live)
    wait_until(lambda: f"frame {frame + 9}\n" in live.output.read_text(), "it has played")
    live.stop()
    taken = servers.start("rerun", session_in(live.folder), "--to", frame + 3, "--take-over",
                          "--trust", "--", "tickrec", "record", "--folder", "sessions")
    wait_until(lambda: f"frame {frame + 9}\n" in taken.output.read_text(), "it has played on")
    return int(re.findall(r"frame (\d+)\n", live.output.read_text())[-1])


def bound_socket():
    bound = socket.socket(type=socket.SOCK_DGRAM)
    bound.bind(("127.0.0.1", 0))
    bound.settimeout(120)
    return bound


FRAMES = 'for (int frame = 0;; printf("frame %d\\n", ++frame), tickrec_end_step())'


def test_a_take_over_while_the_port_is_closed_sends_to_no_old_client(servers):
    live = servers.start_recording(build(servers, """
        int main() {
          int port = open_port(SOCK_DGRAM);
          sockaddr_in player;
          printf("port %d\\n", ntohs(here.sin_port));
          recvfrom(port, bytes, 1, 0, (sockaddr*)&player, &size);
          close(port), here.sin_port = 0;
          for (int frame = 0;; usleep(33000)) {
            if (frame == 10) port = open_port(SOCK_DGRAM);
            if (frame >= 10) sendto(port, "s", 1, 0, (sockaddr*)&player, size);
            printf("frame %d\\n", ++frame);
          }
        }"""))
    with bound_socket() as player:
        player.sendto(b"h", ("127.0.0.1", number_after("port", live)))
        wait_until(lambda: "frame 12" in live.output.read_text(), "it has played")
        live.stop()
        player.sendto(b"mine", player.getsockname())
        while player.recv(9) != b"mine":
            pass
        taken = servers.start("rerun", session_in(live.folder), "--to", 5, "--take-over", "--trust",
                              "--", "tickrec", "record", "--folder", "sessions")
        wait_until(lambda: "frame 30" in taken.output.read_text(), "it has played on")
        taken.stop()
        player.sendto(b"mine", player.getsockname())
        assert player.recv(9) == b"mine"


def test_a_take_over_connects_each_clients_socket_again(servers):
    live = servers.start_recording(build(servers, """
        int open_shared() {
          const int port = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), yes = 1;
          setsockopt(port, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
          return bind(port, address, size) == 0 ? port : -1;
        }
        int main(int, char** words) {
          here.sin_port = htons(atoi(words[1]));
          setvbuf(stdout, nullptr, _IOLBF, 0);
          int door = open_shared(), player = -1;
          """ + FRAMES + """ {
            sockaddr_in from;
            if (recvfrom(door, bytes, 1, 0, (sockaddr*)&from, &size) == 1) {
              if (player < 0) connect(player = open_shared(), (sockaddr*)&from, size);
              printf("welcomed %d\\n", frame);
              sendto(door, "w", 1, 0, (sockaddr*)&from, size);
            }
            if (recv(player, bytes, 1, 0) == 1) send(player, "p", 1, 0);
          }
        }"""), port := free_ports())
    number_after("frame", live)
    with bound_socket() as player, bound_socket() as newcomer:
        player.sendto(b"h", ("127.0.0.1", port))
        assert player.recv(9) == b"w"
        take_over_after("welcomed", servers, live)
        newcomer.sendto(b"h", ("127.0.0.1", port))
        player.sendto(b"h", ("127.0.0.1", port))
        assert player.recv(9) == b"p" and newcomer.recv(9) == b"w"


@pytest.mark.parametrize("own", ["socket(AF_INET, SOCK_DGRAM, 0)", "open_port(SOCK_DGRAM)"])
def test_a_take_over_goes_on_sending_to_the_servers_service(servers, own):
    with bound_socket() as service:
        live = servers.start_recording(build(servers, f"""
            int main(int, char** words) {{
              const int port = atoi(words[1]);
              here.sin_port = htons(atoi(words[2]));
              const int link = {own};
              setvbuf(stdout, nullptr, _IOLBF, 0);
              here.sin_port = htons(port), connect(link, address, size);
              {FRAMES} {{
                send(link, &frame, sizeof frame, 0);
                if (recv(link, bytes, 1, MSG_DONTWAIT) == 1) printf("answered %d\\n", frame);
              }}
            }}"""), service.getsockname()[1], free_ports())
        service.sendto(b"y", service.recvfrom(9)[1])
        last = take_over_after("answered", servers, live)
        while int.from_bytes(service.recv(9), "little") < last + 5:
            continue


def test_but_not_to_a_client_whose_socket_was_made_again(servers):
    live = servers.start_recording(build(servers, """
        int main(int, char** words) {
          here.sin_port = htons(atoi(words[1]));
          int port = open_port(SOCK_DGRAM);
          sockaddr_in player;
          puts("port 1"), recvfrom(port, bytes, 1, 0, (sockaddr*)&player, &size);
          close(port), port = open_port(SOCK_DGRAM);
          """ + FRAMES + """ {
            sendto(port, &frame, sizeof frame, 0, (sockaddr*)&player, size);
            if (recv(port, bytes, 1, MSG_DONTWAIT) == 1) printf("heard %d\\n", frame);
          }
        }"""), port := free_ports())
    number_after("port", live)
    with bound_socket() as player:
        for _ in range(2):
            player.sendto(b"h", ("127.0.0.1", port))
            player.recv(9)
        take_over_after("heard", servers, live)
        servers.started[-1].stop()
        player.sendto(b"end", player.getsockname())
        frames = [int.from_bytes(sent, "little") for sent in iter(lambda: player.recv(9), b"end")]
    assert frames == sorted(set(frames))


def test_a_take_over_has_the_inputs_that_were_waiting(servers):
    live = servers.start_recording(build(servers, """
        int main() {
          setvbuf(stdout, nullptr, _IOLBF, 0);
          """ + FRAMES + """ {
            if (frame == 3) tickrec_put_input(1, "ab", 2), tickrec_put_input(2, "c", 1);
            if (frame == 3) puts("put 3");
            uint32_t player;
            for (size_t count; frame == 9 && (count = tickrec_take_input(&player, bytes, 9));)
              printf("took %d %.*s\\n", player, int(count), bytes);
          }
        }"""))
    take_over_after("put", servers, live)
    taken = servers.started[-1]
    assert "took 1 ab\ntook 2 c\n" in taken.output.read_text()
    taken.stop()
    assert servers.json("rerun", session_in(taken.folder))["verdict"] == "identical"


def test_a_watcher_that_is_behind_gets_all_that_was_served(servers):
    live = servers.start_recording(build(servers, """
        int main(int, char** words) {
          here.sin_port = htons(atoi(words[1]));
          const int door = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
          setsockopt(door, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
          bind(door, address, size), listen(door, 1), setvbuf(stdout, nullptr, _IOLBF, 0);
          puts("port 1");
          const int client = accept(door, nullptr, nullptr);
          for (int count = 0; count < 200; ++count) write(client, bytes, sizeof bytes);
          close(client);
          for (;;) puts("sent 1"), usleep(33000);
        }"""), port := free_ports())

    def count_bytes(once):
        with socket.create_connection(("127.0.0.1", port)) as client:
            once()
            return sum(map(len, iter(lambda: client.recv(1 << 20), b"")))

    number_after("port", live)
    assert count_bytes(lambda: None) == 200 * 60000
    number_after("sent", live)
    live.stop()
    served = servers.start("rerun", session_in(live.folder), "--from", 0, "--serve", "--trust",
                           "--", "tickrec", "record")
    wait_until(lambda: "waiting for a client" in served.log.read_text(), "it serves")
    assert count_bytes(lambda: wait_until(
        lambda: "last bytes" in served.log.read_text() or served.process.poll() is not None,
        "the replay has ended")) == 200 * 60000

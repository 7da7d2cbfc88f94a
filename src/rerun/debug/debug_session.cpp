#include "rerun/debug/debug_session.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/personality.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include "base/files.hpp"
#include "rerun/debug/attached_gdb.hpp"
#include "rerun/debug/gdb_server.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::string_view kGdbCommands =
#include "rerun/debug/gdb_commands.inc"
    ;

// gdb takes all the players for one process, so each must have its libraries in the same places.
void keep_childrens_addresses_fixed() {
  constexpr unsigned kAsk = 0xffffffff;
  if (personality(personality(kAsk) | ADDR_NO_RANDOMIZE) != -1) return;
  fmt::print(stderr,
             "tickrec: this system insists on random addresses, so once you go back, gdb will not "
             "know frames outside the game\n");
}

Fd listen_at(const std::string& path) {
  sockaddr_un address{AF_UNIX};
  if (path.copy(address.sun_path, sizeof address.sun_path - 1) < path.size())
    fail(Cause::kInvalid, "{} is too long for a socket; set TMPDIR to a shorter folder", path);
  Fd listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket");
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.get(), 1) != 0)
    fail_errno("listen for gdb");
  return listener;
}

}  // namespace

std::unique_ptr<Seeker> seeker_for(Recording& recording, const Trial& trial,
                                   const PatchRun* patch) {
  Snapshot start =
      patch != nullptr ? patch->start.value().patched : recorded_at(recording, trial.steps, trial);
  const Seeker::Options options{
      .player = patch != nullptr ? patch->patch_player : trial.player,
      .takes_snapshots = !start.program->definition().owns_its_memory &&
                         !(patch != nullptr && patch->start.value().has_side_memory)};
  return std::make_unique<Seeker>(recording.session(), std::move(start), trial.steps, options);
}

DebugSession::Folder::Folder() {
  std::string pattern = std::filesystem::temp_directory_path() / "tickrec-debug-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) fail_errno("make a folder for gdb");
  path = pattern;
}

DebugSession::Folder::~Folder() {
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

DebugSession::DebugSession(Seeker& seeker, Step step) : listener_(listen_at(socket_path())) {
  write_file(program_path(), seeker.start().library);
  write_file(folder_.path / "tickrec.py", kGdbCommands);
  write_file(folder_.path / "threads.gdb", thread_commands());
  keep_childrens_addresses_fixed();
  run_.emplace(seeker, step);
}

std::vector<std::string> DebugSession::set_up_commands() const {
  std::vector<std::string> commands{"set non-stop off", "set sysroot /",
                                    "with language c -- set remotetimeout 0x10000",
                                    "source " + (folder_.path / "tickrec.py").string()};
  if (run_->program().threads() != nullptr)
    commands.push_back("source " + (folder_.path / "threads.gdb").string());
  return commands;
}

ProcessEnd DebugSession::run_gdb(ProcessOptions gdb, const std::vector<std::string>& commands) {
  std::vector<std::string> all = set_up_commands();
  all.push_back("tickrec connect " + socket_path());
  all.insert(all.end(), commands.begin(), commands.end());
  gdb.arguments.push_back(program_path());
  for (const std::string& command : all)
    gdb.arguments.insert(gdb.arguments.end(), {"-ex", command});
  Process process(gdb);
  std::signal(SIGINT, SIG_IGN);  // Ctrl-C is for gdb.
  if (!serve(process.ended_fd()))
    fail(Cause::kSystem, "gdb did not connect; it needs Python, which gdb-minimal lacks");
  return process.wait();
}

void DebugSession::serve_until_signalled() {
  static const Fd kSignalled(eventfd(0, EFD_CLOEXEC), "make an event");
  for (const int signal : {SIGINT, SIGTERM, SIGHUP})
    std::signal(signal, [](int) { eventfd_write(kSignalled.get(), 1); });
  // This thread may be waiting for the game, which ends with it.
  std::thread([folder = folder_.path] {
    for (eventfd_t count = 0; count == 0;) eventfd_read(kSignalled.get(), &count);
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
    _exit(0);
  }).detach();
  for (const Step step = run_->step();; run_->go_to(step)) serve(-1);
}

bool DebugSession::serve(int give_up_fd) {
  std::array<pollfd, 2> events{{{listener_.get(), POLLIN}, {give_up_fd, POLLIN}}};
  if (TEMP_FAILURE_RETRY(poll(events.data(), events.size(), -1)) < 0) fail_errno("wait for gdb");
  if (events[0].revents == 0) return false;
  serve_gdb(*run_, Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept gdb"));
  return true;
}

}  // namespace tickrec::rerun

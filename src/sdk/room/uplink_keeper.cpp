#include "sdk/room/uplink_keeper.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <boost/algorithm/string.hpp>
#include <filesystem>

#include "base/log.hpp"
#include "format/archive_name.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr capture::Duration kHelloPatience = 120s;
// An uplink that keeps dying young is started again less and less often.
constexpr capture::Duration kYoung = 2s;
constexpr milliseconds kLongestPause = 2s;

int supervisors_pipe = -1;

bool readable_within(int fd, milliseconds timeout) {
  pollfd wanted{.fd = fd, .events = POLLIN};
  return poll(&wanted, 1, static_cast<int>(timeout.count())) > 0;
}

// The device and inode that a command's name leads to, through PATH and any links.
std::optional<std::pair<dev_t, ino_t>> file_behind(const std::string& program) {
  std::vector<std::string> folders{""};
  if (const char* path = std::getenv("PATH"); path != nullptr && program.find('/') == program.npos)
    boost::split(folders, path, boost::is_any_of(":"));
  for (const std::filesystem::path folder : folders) {
    const std::filesystem::path file = folder / program;
    if (struct stat status{}; access(file.c_str(), X_OK) == 0 && stat(file.c_str(), &status) == 0)
      return std::pair(status.st_dev, status.st_ino);
  }
  return std::nullopt;
}

}  // namespace

UplinkKeeper::UplinkKeeper(std::vector<std::string> command, std::map<int, int> fds,
                           shared_memory::Shared& shared, const std::filesystem::path& folder)
    : nothing_(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null"),
      options_{.arguments = std::move(command), .fds = std::move(fds)},
      shared_(shared),
      stop_(eventfd(0, EFD_CLOEXEC), "make an eventfd") {
  options_.fds[STDIN_FILENO] = options_.fds[STDOUT_FILENO] = nothing_.get();
  options_.fds[shared_memory::kRecordingFd] = nothing_.get();
  if (supervisors_pipe >= 0) options_.fds[shared_memory::kSupervisorFd] = supervisors_pipe;
  first_file_ = file_behind(options_.arguments[0]);
  spawn();
  wait_for_hello();
  first_program_ = Fd(open(fmt::format("/proc/{}/exe", pid()).c_str(), O_PATH | O_CLOEXEC));
  if (!folder.empty()) {
    recording_ =
        Fd(open(format::recording_in(folder, shared_.session).c_str(), O_RDWR | O_CLOEXEC));
    if (recording_) options_.fds[shared_memory::kRecordingFd] = recording_.get();
  }
  // An ordinary thread, since each new uplink inherits its scheduling.
  thread_ = capture::start_thread("tickrec-keeper", [this](const std::stop_token&) { keep(); });
}

UplinkKeeper::~UplinkKeeper() {
  eventfd_write(stop_.get(), 1);
  thread_.join();
  if (uplink_) uplink_->detach();
}

bool UplinkKeeper::wait_until_done(capture::Duration patience) {
  return done_.wait_until([&] { return done_.count() != 0; }, patience) &&
         shared_.result == shared_memory::Result::kAllSaved;
}

void UplinkKeeper::spawn() {
  try {
    pid_ = uplink_.emplace(options_).pid();
  } catch (const Error& error) {
    fail(error.cause(),
         "{}; a room needs it as its uplink, so put tickrec on PATH or set TICKREC_PROGRAM",
         error.what());
  }
}

void UplinkKeeper::wait_for_hello() {
  const capture::Clock::time_point deadline = capture::Clock::now() + kHelloPatience;
  while (!shared_.hello) {
    if (capture::Clock::now() > deadline) {
      fail(Cause::kUnavailable,
           "the room's uplink did not start in two minutes; check the machine's load");
    }
    if (!readable_within(uplink_->ended_fd(), 2ms) || shared_.hello) continue;
    fail(Cause::kUnavailable, "the room's uplink {} as it started; standard error has its reason",
         uplink_->wait().describe());
  }
}

void UplinkKeeper::keep() {
  for (milliseconds pause = 0ms;;) {
    const capture::Clock::time_point started = capture::Clock::now();
    if (uplink_) {
      std::array<pollfd, 2> wanted{{{stop_.get(), POLLIN}, {uplink_->ended_fd(), POLLIN}}};
      if (poll(wanted.data(), wanted.size(), -1) < 0) continue;
      if (wanted[0].revents != 0) return;
      pid_ = 0;
      const ProcessEnd end = uplink_->wait();
      uplink_.reset();
      if (shared_.result != shared_memory::Result::kNotYet) return done_.ring();
      log::warning("starting the room's uplink again", "why", "it " + end.describe());
    }

    const bool died_young = capture::Clock::now() - started < kYoung;
    pause = died_young ? std::min(2 * pause + 5ms, kLongestPause) : 0ms;
    if (readable_within(stop_.get(), pause)) return;
    try {
      keep_to_the_first_program();
      spawn();
      ++shared_.counters.uplink_restarts;
    } catch (const Error& error) {
      log::error("the room has no uplink", "why", error.what());
    }
  }
}

// An upgrade may have put one in its place that cannot serve this room.
void UplinkKeeper::keep_to_the_first_program() {
  if (!first_program_ || file_behind(options_.arguments[0]) == first_file_) return;
  // A server that has changed its user lets no child look at its own descriptors.
  options_.fds[shared_memory::kProgramFd] = first_program_.get();
  options_.arguments[0] = fmt::format("/proc/self/fd/{}", int{shared_memory::kProgramFd});
}

void hand_to_uplinks(Fd pipe) { supervisors_pipe = pipe.release(); }

std::string find_tickrec(std::string_view configured) {
  if (!configured.empty()) return std::string(configured);
  if (const char* const variable = std::getenv("TICKREC_PROGRAM")) return variable;
  const std::filesystem::path beside = own_program().replace_filename("tickrec");
  return access(beside.c_str(), X_OK) == 0 ? beside.string() : "tickrec";
}

}  // namespace tickrec::room

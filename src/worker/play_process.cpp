#include "worker/play_process.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/files.hpp"
#include "base/process.hpp"
#include "base/process_time.hpp"
#include "format/upload.hpp"
#include "rerun/remote/trial_request.hpp"
#include "rerun/source/build_cache.hpp"
#include "rerun/trial/memory_turn.hpp"
#include "worker/opening_story.hpp"

namespace tickrec::worker {
namespace {

constexpr int kInputFd = 3;
constexpr int kOutputFd = 4;
constexpr int kTurnsFd = 5;

// Each report wakes the worker.
constexpr os::Duration kPauseBetweenReports = std::chrono::milliseconds(20);

void send(const PlayOutput& output) {
  Bytes frame;
  ByteWriter(frame).fixed(static_cast<uint32_t>(output.ByteSizeLong()));
  output.AppendToString(&frame);
  write_all(kOutputFd, frame);
}

// Removes it from `received`, if all of it is there.
std::optional<PlayOutput> take_output(Bytes& received) {
  if (received.size() < sizeof(uint32_t)) return std::nullopt;
  ByteReader in(received);
  const size_t size = in.fixed<uint32_t>();
  const BytesView rest = in.rest();
  if (rest.size() < size) return std::nullopt;
  auto output = format::parse<PlayOutput>(rest.substr(0, size), "a play");
  received.erase(0, sizeof(uint32_t) + size);
  return output;
}

// The last output, or nothing if the process has gone without one.
os::Task<std::optional<PlayOutput>> follow(os::RealHost& real, int fd, schedule::Play& play) {
  Bytes received;
  Bytes buffer(64 << 10, 0);
  for (;;) {
    co_await real.readable(fd);
    const ssize_t count = recv(fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) continue;
    if (count <= 0) co_return std::nullopt;
    received.append(buffer, 0, count);
    while (std::optional<PlayOutput> output = take_output(received)) {
      if (output->has_result() || output->has_cause()) co_return output;
      if (output->has_steps()) play.note_steps(output->steps());
      if (output->has_segment())
        play.finish(format::parse<protocol::PlayedSegment>(output->segment(), "a segment"));
    }
  }
}

// Of its first thread and its children's, which take turns. 0 if the kernel does not count it.
os::Duration time_denied_to(pid_t pid) {
  int64_t ran_ns = 0;
  int64_t denied_ns = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> ran_ns >> denied_ns;
  os::Duration denied = std::chrono::nanoseconds(denied_ns);
  for (const pid_t child : children_of(pid)) denied += time_denied_to(child);
  return denied;
}

schedule::Play::Usage usage_of(pid_t pid) {
  const std::chrono::duration<double> cpu(cpu_seconds_with_descendants(pid));
  return {std::chrono::duration_cast<os::Duration>(cpu), time_denied_to(pid)};
}

rerun::PlayWatcher watcher_that_sends(OpeningStory& story) {
  const auto on_steps = [&story, next = os::Time()](uint64_t steps) mutable {
    story.end();
    const os::Time now = std::chrono::steady_clock::now();
    if (now < next) return;
    next = now + kPauseBetweenReports;
    PlayOutput output;
    output.set_steps(steps);
    send(output);
  };
  const auto on_segment = [](const protocol::PlayedSegment& segment) {
    PlayOutput output;
    output.set_segment(segment.SerializeAsString());
    send(output);
  };
  return {on_steps, on_segment};
}

uint64_t cpu_us_with_children() {
  uint64_t total = 0;
  for (const auto whose : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(whose, &usage);
    for (const timeval time : {usage.ru_utime, usage.ru_stime})
      total += time.tv_sec * 1'000'000 + time.tv_usec;
  }
  return total;
}

rerun::TrialResult play(PlayInput input) {
  const auto request = format::parse<rerun::TrialRequest>(input.request(), "the play");
  rerun::take_callers_environment(request);
  protocol::Settings settings =
      protocol::restore_settings({input.settings().begin(), input.settings().end()});
  // The caller names the recorders, so they are shown only the caller's own token.
  settings.credentials.token = input.token();
  settings.cache = input.cache();
  OpeningStory story;
  os::RealHost real(settings.credentials);
  protocol::Gateways gateways(real.host(), {input.gateways().begin(), input.gateways().end()});
  protocol::Directory directory(real.host(), gateways, settings);
  rerun::Cluster cluster{real, gateways, directory};
  if (!input.cache().empty()) cluster.cache.emplace(input.cache());
  // Each share of a proof would otherwise fetch and decode both builds again.
  if (format::is_upload_list(input.patched())) rerun::cache_builds_in(input.cache());
  return rerun::carry_out(request, std::move(*input.mutable_patched()), cluster,
                          watcher_that_sends(story), &settings);
}

}  // namespace

os::Task<Bytes> play_in_a_process(os::RealHost& real, PlayInput input, int added_niceness,
                                  schedule::Play& play) {
  const Fd input_file(memfd_create("tickrec-play", MFD_CLOEXEC), "make a memory file");
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail_errno("make a pair of sockets");
  const Fd outputs(ends[0]);
  Fd other_end(ends[1]);
  write_all(input_file.get(), std::exchange(input, {}).SerializeAsString());
  ProcessOptions options;
  options.arguments = {"/proc/self/exe", "play"};
  options.fds = {{kInputFd, input_file.get()},
                 {kOutputFd, other_end.get()},
                 {kTurnsFd, rerun::MemoryTurn::shared_fd()}};
  Process process(options);
  if (added_niceness > 0)
    setpriority(PRIO_PROCESS, process.pid(), getpriority(PRIO_PROCESS, 0) + added_niceness);
  other_end = Fd();
  play.set_meter(std::bind_front(usage_of, process.pid()));
  const std::shared_ptr<schedule::Play> at_exit(&play, [](auto* own) { own->set_meter(nullptr); });
  std::optional<PlayOutput> output = co_await follow(real, outputs.get(), play);
  if (!output) {
    co_await real.readable(process.ended_fd());
    fail(Cause::kUnavailable, "the process of this play {}", process.wait().describe());
  }
  if (output->has_cause()) throw Error(static_cast<Cause>(output->cause()), output->error());
  co_return std::move(*output->mutable_result());
}

void run_play_process() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  keep_freed_buffers();
  if (lseek(kInputFd, 0, SEEK_SET) != 0) fail(Cause::kInvalid, "only a worker starts a play");
  rerun::MemoryTurn::join(kTurnsFd);
  auto input = format::parse<PlayInput>(read_to_end(kInputFd), "a play");
  PlayOutput output;
  try {
    rerun::TrialResult result = play(std::move(input));
    result.set_cpu_us(cpu_us_with_children());
    output.set_result(result.SerializeAsString());
  } catch (const Error& error) {
    output.set_cause(static_cast<uint32_t>(error.cause()));
    output.set_error(error.what());
  }
  send(output);
}

}  // namespace tickrec::worker

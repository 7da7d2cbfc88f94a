#include "worker/play_process.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "base/files.hpp"
#include "base/process.hpp"
#include "rerun/remote/trial_request.hpp"

namespace tickrec::worker {
namespace {

constexpr int kInputFd = 3;
constexpr int kOutputFd = 4;

template <typename Message>
Message read_message(int fd) {
  if (lseek(fd, 0, SEEK_SET) != 0) fail(Cause::kInvalid, "only a worker starts a play");
  return format::parse<Message>(read_to_end(fd), "a play");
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
  os::RealHost real(settings.credentials);
  protocol::Gateways gateways(real.host(), {input.gateways().begin(), input.gateways().end()});
  protocol::Directory directory(real.host(), gateways, settings);
  rerun::Cluster cluster{real, gateways, directory};
  if (!input.cache().empty()) cluster.cache.emplace(input.cache());
  return rerun::carry_out(request, std::move(*input.mutable_patched()), cluster);
}

}  // namespace

os::Task<Bytes> play_in_a_process(os::RealHost& real, PlayInput input, int added_niceness) {
  const Fd input_file(memfd_create("tickrec-play", MFD_CLOEXEC), "make a memory file");
  const Fd output_file(memfd_create("tickrec-played", MFD_CLOEXEC), "make a memory file");
  write_all(input_file.get(), std::exchange(input, {}).SerializeAsString());
  ProcessOptions options;
  options.arguments = {"/proc/self/exe", "play"};
  options.fds = {{kInputFd, input_file.get()}, {kOutputFd, output_file.get()}};
  Process process(options);
  if (added_niceness > 0)
    setpriority(PRIO_PROCESS, process.pid(), getpriority(PRIO_PROCESS, 0) + added_niceness);
  co_await real.readable(process.ended_fd());
  if (const ProcessEnd end = process.wait(); !end.succeeded())
    fail(Cause::kUnavailable, "the process of this play {}", end.describe());
  auto output = read_message<PlayOutput>(output_file.get());
  if (output.has_cause()) throw Error(static_cast<Cause>(output.cause()), output.error());
  co_return std::move(*output.mutable_result());
}

void run_play_process() {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  keep_freed_buffers();
  auto input = read_message<PlayInput>(kInputFd);
  PlayOutput output;
  try {
    rerun::TrialResult result = play(std::move(input));
    result.set_cpu_us(cpu_us_with_children());
    output.set_result(result.SerializeAsString());
  } catch (const Error& error) {
    output.set_cause(static_cast<uint32_t>(error.cause()));
    output.set_error(error.what());
  }
  write_all(kOutputFd, output.SerializeAsString());
}

}  // namespace tickrec::worker

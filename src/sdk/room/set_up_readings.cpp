#include "sdk/room/set_up_readings.hpp"

#include <fcntl.h>
#include <poll.h>

namespace tickrec::room {
namespace {

// Up to here, a process and files would cost about as much as they save.
constexpr uint64_t kMostHeldBytes = 32 * limits::kMiB;
// For the packer to remove its files, if no uplink has taken them over.
constexpr int kTimeToTidyMs = 2000;

}  // namespace

SetUpReadings::SetUpReadings(std::vector<std::string> uplink_command, int64_t started_unix_ms)
    : command_(std::move(uplink_command)) {
  command_.push_back(fmt::format("--pack-set-up={}", started_unix_ms));
}

SetUpReadings::~SetUpReadings() {
  if (!packer_) return;
  pipe_.reset();
  has_packer_ended();
}

bool SetUpReadings::has_packer_ended() {
  pollfd ended{.fd = packer_.value().ended_fd(), .events = POLLIN};
  return packer_->poll() || TEMP_FAILURE_RETRY(poll(&ended, 1, kTimeToTidyMs)) > 0;
}

game::ReadingLog::Sink SetUpReadings::sink() {
  return {.append = [this](BytesView readings) { append(readings); },
          .take_back =
              [this](size_t bytes) {
                if (failure_) return;
                size_ -= bytes;
                pipe_ ? pipe_->take_back(bytes) : held_.resize(size_);
              },
          .recall = [this](size_t distance, size_t size) -> std::optional<Bytes> {
            if (failure_) return std::nullopt;
            return pipe_ ? pipe_->recall(distance, size) : held_.substr(size_ - distance, size);
          }};
}

void SetUpReadings::append(BytesView readings) noexcept {
  if (failure_) return;
  try {
    size_ += readings.size();
    if (size_ > limits::kSetUpReadingBytes) {
      fail(Cause::kInvalid,
           "the game read over {} GiB of files as it made its world, which is the limit; have it "
           "read only what this room needs",
           limits::kSetUpReadingBytes / (1024 * limits::kMiB));
    }
    if (!pipe_ && size_ > kMostHeldBytes) start_packer();
    pipe_ ? pipe_->append(readings) : void(held_.append(readings));
  } catch (const std::exception&) {
    failure_ = std::current_exception();
  }
}

void SetUpReadings::start_packer() {
  const Fd nothing(open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
  ProcessOptions options{.arguments = command_, .fds = pipe_.emplace().descriptors()};
  options.fds[STDIN_FILENO] = options.fds[STDOUT_FILENO] = nothing.get();
  packer_.emplace(options);
  pipe_->close_packers_end();
  pipe_->append(held_);
  Bytes().swap(held_);
}

SetUpReadings::Result SetUpReadings::finish() {
  try {
    if (failure_) std::rethrow_exception(failure_);
    return pipe_ ? Result{pipe_->finish(), true} : Result{std::move(held_)};
  } catch (const Error& error) {
    if (!packer_ || error.cause() != Cause::kUnavailable) throw;
    if (!has_packer_ended()) {
      fail(Cause::kUnavailable,
           "the packer of the game's files did not answer in two minutes; check the machine's "
           "load");
    }
    const ProcessEnd end = packer_->wait();
    fail(Cause::kUnavailable, "the packer of the game's files {}{}", end.describe(),
         end.signal == 0 ? "; standard error has its reason" : "");
  }
}

}  // namespace tickrec::room

#include "worker/opening_story.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <string>
#include <utility>

#include "base/log.hpp"
#include "base/log_output.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// Several times what a light room's takes on a core that rooms share.
constexpr std::chrono::milliseconds kSlowOpening = 250ms;
constexpr size_t kMostBytes = 2000;

}  // namespace

struct OpeningStory::Events {
  const steady_clock::time_point began = steady_clock::now();
  std::mutex mutex;
  std::string text;

  void take(std::string_view line) {
    constexpr std::string_view kDebug = "level=debug event=";
    if (!line.starts_with(kDebug)) return log::write_to_stderr(log::timed_line(line));
    const std::scoped_lock lock(mutex);
    if (text.size() < kMostBytes) {
      text += fmt::format("{} ms: {}; ", (steady_clock::now() - began) / 1ms,
                          line.substr(kDebug.size(), kMostBytes));
    }
  }
};

OpeningStory::OpeningStory() {
  if (log::detail::enabled(log::Level::kDebug) || !log::detail::enabled(log::Level::kInfo)) return;
  events_ = std::make_shared<Events>();
  log::set_sink([events = events_](std::string_view line) { events->take(line); });
  log::set_level(log::Level::kDebug);
}

void OpeningStory::end() {
  const std::shared_ptr<Events> events = std::exchange(events_, nullptr);
  if (!events || steady_clock::now() < events->began + kSlowOpening) return;
  std::unique_lock lock(events->mutex);
  const std::string text = events->text;
  lock.unlock();
  log::info("slow opening", "ms", (steady_clock::now() - events->began) / 1ms, "events", text);
}

}  // namespace tickrec::worker

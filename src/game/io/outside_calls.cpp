#include "game/io/outside_calls.hpp"

#include <thread>

namespace tickrec::game {

void OutsideCalls::begin(uint64_t call, Work work) {
  const auto task = std::make_shared<std::packaged_task<MachineFiles::Result()>>(std::move(work));
  running_[call] = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();  // A late step is better than none.
  }
}

std::optional<MachineFiles::Result> OutsideCalls::finish(uint64_t call,
                                                         std::chrono::microseconds patience) {
  if (running_.at(call).wait_for(patience) != std::future_status::ready) return std::nullopt;
  return running_.extract(call).mapped().get();
}

}  // namespace tickrec::game

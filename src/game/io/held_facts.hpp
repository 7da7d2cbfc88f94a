#pragma once

#include <map>
#include <string>

#include "base/readings.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// The statics of an engine that owns its memory are not in its world, so once it is restored it
// asks again for its variables, its ids and its number of cores. A restore may be of any step, so
// each step's log starts with the first answers. If the step asks too, its own answer follows.
class HeldFacts {
 public:
  void note(const char* subject, ingame::Fact fact, int32_t error, BytesView answer) {
    const size_t cost = kCostOfReading + std::string_view(subject).size() + answer.size();
    if (cost > kMostBytes - bytes_ || facts_.contains(subject)) return;
    facts_[subject] = {fact, error, Bytes(answer), cost};
    bytes_ += cost;
  }

  bool has(const std::string& subject) const { return facts_.contains(subject); }

  // The game has changed it.
  void forget(const char* subject) {
    if (const auto gone = facts_.extract(subject)) bytes_ -= gone.mapped().cost;
  }

  void for_each(const auto& visit) const {
    for (const auto& [subject, held] : facts_) {
      visit(Reading{ReadingKind::kFact, subject, static_cast<uint64_t>(held.fact), 0, held.error,
                    held.answer});
    }
  }

 private:
  static constexpr size_t kMostBytes = 4096;
  static constexpr size_t kCostOfReading = 8;

  struct Held {
    ingame::Fact fact;
    int32_t error;
    Bytes answer;
    size_t cost;
  };
  std::map<std::string, Held> facts_;
  size_t bytes_ = 0;
};

}  // namespace tickrec::game

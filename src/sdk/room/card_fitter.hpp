#pragma once

#include <atomic>
#include <optional>

#include "game/loader/larger_cards.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::room {

// Keeps the cards of a game's write marks as large as suits its world. A thread rewrites the code
// when the world has grown, so that a step has only to put it in place.
class CardFitter {
 public:
  // The cards fit by the time that this returns.
  explicit CardFitter(uint64_t world_bytes);

  // Between steps, once the last one's marks have been read. It never waits.
  void fit(uint64_t world_bytes);

 private:
  enum class Phase { kIdle, kAsked, kReady };

  void rewrite();

  std::atomic<Phase> phase_ = Phase::kIdle;
  unsigned bits_;  // These two are the thread's in kAsked.
  std::optional<game::LargerCards> code_;
  capture::Errand errand_{"tickrec-cards", [this] { rewrite(); }};
};

}  // namespace tickrec::room

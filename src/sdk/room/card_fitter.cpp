#include "sdk/room/card_fitter.hpp"

#include "base/error.hpp"
#include "base/log.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::room {

CardFitter::CardFitter(uint64_t world_bytes) : bits_(game::LargerCards::bits_for(world_bytes)) {
  if (bits_ > game::cards::card_bits) rewrite();
  fit(world_bytes);
}

void CardFitter::fit(uint64_t world_bytes) {
  if (phase_ == Phase::kReady) {
    code_->install();
    phase_ = Phase::kIdle;
  }
  const unsigned wanted = game::LargerCards::bits_for(world_bytes);
  if (phase_ != Phase::kIdle || wanted <= bits_) return;
  bits_ = wanted;
  phase_ = Phase::kAsked;
  errand_.ask();
}

// After a failure it stays asked, and so is not asked again.
void CardFitter::rewrite() try {
  phase_ = Phase::kAsked;
  code_.emplace(bits_);
  phase_ = Phase::kReady;
} catch (const Error& error) {
  log::warning("each step takes longer to find its writes in so large a world", "why",
               error.what());
}

}  // namespace tickrec::room

#include "sdk/shared_memory/press_table.hpp"

#include <span>

#include "tickrec/room.h"

namespace tickrec::shared_memory {
namespace {

// Whoever moves a slot into kBusy, or finds it in kPending, is the only one to touch it.
enum State : uint64_t { kFree, kBusy, kPending, kAnswered, kDelivered };
constexpr uint64_t kStateBits = 7;

State state_of(uint64_t label) { return static_cast<State>(label & kStateBits); }
uint64_t key_of(uint64_t label) { return label & ~kStateBits; }
bool is_free(uint64_t label) { return state_of(label) == kFree || state_of(label) == kDelivered; }

// Cuts an answer down to what a slot and a tickrec_answer can hold.
Answer shortened_to_fit(Answer answer) {
  const auto cut = [](std::string& text, size_t limit) {
    if (text.size() <= limit) return;
    while (limit > 0 && (text[limit] & 0xc0) == 0x80) --limit;  // Not inside a character.
    text.resize(limit);
  };
  cut(answer.reason, sizeof(tickrec_answer::reason) - 1);
  cut(answer.text, sizeof(tickrec_answer::text) - 1);
  size_t bytes = 0;
  std::erase_if(answer.holders, [&](const std::string& holder) {
    bytes += holder.size() + 1;
    return bytes > sizeof(tickrec_answer::holders);
  });
  return answer;
}

}  // namespace

uint64_t PressTable::key(const MarkId& mark) { return key_of(std::hash<MarkId>()(mark)); }

bool PressTable::is_flooding(Presser presser, const Pressers& pressers) const {
  size_t free = 0;
  size_t own = 0;
  for (size_t index = 0; index < kSlots; ++index) {
    const Presser other = pressers[index];
    const bool same_name = other.name_hash != 0 && other.name_hash == presser.name_hash;
    if (is_free(labels_[index])) {
      ++free;
    } else if (other.client == presser.client || same_name) {
      ++own;
    }
  }
  return free > 0 && own >= free;
}

PressTable::Added PressTable::add(const Press& press, Pressers& pressers) {
  const uint64_t wanted = key(press.mark);
  for (std::atomic<uint64_t>& label : labels_) {
    uint64_t seen = label;
    if (seen == (wanted | kDelivered) && label.compare_exchange_strong(seen, wanted | kAnswered)) {
      return Added::kAnswered;
    }
    if (key_of(seen) == wanted) return Added::kPending;
  }

  Presser presser{.client = press.client};
  if (!press.tester.empty()) presser.name_hash = std::hash<std::string>()(press.tester);
  if (is_flooding(presser, pressers)) return Added::kFlooding;

  const Bytes encoded = encode(press);
  for (size_t tries = 0; tries < kSlots; ++tries) {
    const size_t index = next_++ % kSlots;
    uint64_t seen = labels_[index];
    if (!is_free(seen)) continue;
    if (!labels_[index].compare_exchange_strong(seen, wanted | kBusy)) continue;
    slots_[index].press.set(encoded);
    pressers[index] = presser;
    labels_[index] = wanted | kPending;
    return Added::kNew;
  }
  return Added::kFull;
}

std::optional<std::pair<Press, Answer>> PressTable::take_answer() {
  for (size_t index = 0; index < kSlots; ++index) {
    uint64_t seen = labels_[index];
    if (state_of(seen) != kAnswered) continue;
    if (!labels_[index].compare_exchange_strong(seen, key_of(seen) | kBusy)) continue;
    std::pair taken(decode_press(slots_[index].press.get()),
                    decode_answer(slots_[index].answer.get()));
    labels_[index] = key_of(seen) | kDelivered;
    return taken;
  }
  return std::nullopt;
}

std::vector<Press> PressTable::pending(const std::unordered_set<uint64_t>& known) const {
  std::vector<Press> presses;
  const size_t oldest = next_;
  for (size_t count = 0; count < kSlots; ++count) {
    const size_t index = (oldest + count) % kSlots;
    const uint64_t seen = labels_[index];
    if (state_of(seen) == kPending && !known.contains(key_of(seen))) {
      const Bytes encoded(slots_[index].press.get());
      // For any reader but the uplink, the slot may have been answered and used again meanwhile.
      if (labels_[index] == seen) presses.push_back(decode_press(encoded));
    }
  }
  return presses;
}

std::vector<uint64_t> PressTable::pending_keys() const {
  std::vector<uint64_t> keys;
  for (const uint64_t seen : std::span(labels_).first(std::min<size_t>(next_, kSlots))) {
    if (state_of(seen) == kPending) keys.push_back(key_of(seen));
  }
  return keys;
}

void PressTable::answer(const MarkId& mark, const Answer& answer) {
  const uint64_t wanted = key(mark);
  for (size_t index = 0; index < kSlots; ++index) {
    if (labels_[index] != (wanted | kPending)) continue;
    slots_[index].answer.set(encode(shortened_to_fit(answer)));
    labels_[index] = wanted | kAnswered;
  }
}

}  // namespace tickrec::shared_memory

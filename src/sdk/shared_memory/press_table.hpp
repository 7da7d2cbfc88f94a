#pragma once

#include <unordered_set>

#include "sdk/shared_memory/blob.hpp"
#include "sdk/shared_memory/messages.hpp"

namespace tickrec::shared_memory {

// F8 presses and their answers, in shared memory, so that they outlive any one uplink. Nothing here
// takes a lock. All zeroes is empty.
//
// A slot keeps its answer until it is needed again, so a press that is sent again after it was
// answered gets the same answer.
class PressTable {
 public:
  static constexpr size_t kSlots = 1024;

  // ---- The room, on any thread ----

  // Who pressed, slot by slot. Only the room needs it.
  struct alignas(8) Presser {
    uint32_t client = 0;
    uint32_t name_hash = 0;  // 0 if the tester has no name.
  };
  using Pressers = std::array<std::atomic<Presser>, kSlots>;

  // kFlooding if the client or its tester has as many slots as are free. So one can take half of
  // them, a second half of the rest, and so on, and one who has none can have the last.
  enum class Added { kNew, kPending, kAnswered, kFull, kFlooding };
  Added add(const Press& press, Pressers& pressers);
  std::optional<std::pair<Press, Answer>> take_answer();

  // ---- The uplink ----

  // The presses that wait for an answer, but for those whose key() is in `known`.
  std::vector<Press> pending(const std::unordered_set<uint64_t>& known) const;
  std::vector<uint64_t> pending_keys() const;
  void answer(const MarkId& mark, const Answer& answer);
  static uint64_t key(const MarkId& mark);

 private:
  bool is_flooding(Presser presser, const Pressers& pressers) const;

  struct Slot {
    Blob<1536> answer;
    Blob<14 * 1024> press;
  };

  // Each is a key() plus a state, so that one exchange checks both.
  std::array<std::atomic<uint64_t>, kSlots> labels_;
  std::atomic<uint32_t> next_;
  std::array<Slot, kSlots> slots_;
};

}  // namespace tickrec::shared_memory

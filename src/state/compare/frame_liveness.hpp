#pragma once

#include <map>
#include <unordered_map>

#include "state/types/decoder.hpp"
#include "state/types/threads.hpp"

namespace tickrec::types {

// Tells, from a function's code, whether it will use a word that its frame or a register has now.
// Most of a frame is dead at any one call, and holds whatever earlier calls left there.
//
// It sees what the function itself reads, and not what is read through a pointer into the frame.
class FrameLiveness {
 public:
  // `program` must outlive it.
  explicit FrameLiveness(const Program& program) : program_(program) {}

  // A bit for each byte of the word at `address` that `frames[index]` may yet read. It is in that
  // frame, or is where one of its registers is kept.
  uint8_t live_bytes(const std::vector<Frame>& frames, size_t index, uint64_t address);
  // Whether, on some way from its start to where it waits, the function writes one of those bytes
  // or takes the address of one.
  bool may_have_set(const Frame& frame, uint64_t address, uint64_t size);
  // The nearest object at or below the word, if the function has surely begun to use it. A later
  // call may then read it through a pointer. The code does not show where it ends.
  std::optional<uint64_t> made_object_below(const Frame& frame, uint64_t address);

 private:
  // Bytes of a register, which is a word of its own far below any frame, or else of the frame. They
  // are counted from the frame's end.
  struct Span {
    int64_t begin = 0;
    int64_t size = 0;
  };
  struct Step {
    std::vector<Span> reads, writes, pointed_to;
    std::vector<uint64_t> next;
    Step* cases = nullptr;                   // If it jumps by a table.
    std::optional<std::vector<Step*>> ways;  // See ways_from().
    // In which states the search of that number has been here.
    uint64_t search = 0;
    uint8_t seen = 0;
  };
  // Of some bytes of a frame, over the ways from its function's start to where it waits.
  struct Setting {
    bool may_be_set = true;
    bool may_be_unset = false;
    std::optional<int64_t> object;  // The nearest address at or below them that the function takes.
  };
  class StepReader;

  Setting setting_of(const Frame& frame, Span bytes);
  bool lies_in_unmade_object(const Frame& frame, int64_t word);
  Step& step_at(uint64_t address);
  const std::vector<Step*>& ways_from(Step& step);
  uint8_t& seen_at(Step& step) const;
  uint8_t use_of(uint64_t start, int64_t word);

  const Program& program_;
  Decoder decoder_;
  std::unordered_map<uint64_t, Step> steps_;
  std::unordered_map<uint64_t, Step> cases_;  // By function. Each only leads to them all.
  uint64_t search_ = 0;
  std::map<std::pair<uint64_t, int64_t>, uint8_t> uses_;
  std::map<std::tuple<uint64_t, int64_t, int64_t>, Setting> settings_;
};

}  // namespace tickrec::types

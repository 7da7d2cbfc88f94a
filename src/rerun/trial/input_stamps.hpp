// A game may drop an input whose tick or sequence number it has had before. A play that repeats
// the recorded inputs must then give them new ones, or all but its first lap would be idle.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/step_record.hpp"

namespace tickrec::rerun {

// The numbers in an input that go up with each of its client's recorded inputs.
class InputStamps {
 public:
  struct Field {
    enum class Form : uint8_t { kDecimal, kLittleEndian, kBigEndian };

    Form form;
    size_t place;  // An offset, or how many decimal numbers come before it.
    size_t bytes;  // Unless it is decimal.
  };

  InputStamps() = default;
  explicit InputStamps(const std::deque<StepRecord>& recorded);

  bool empty() const { return stamps_.empty(); }
  // The same steps, in which those numbers keep going up as they did: with each input or with time.
  std::deque<StepRecord> renewed(std::deque<StepRecord> records) const;

 private:
  struct Course {  // Of one client's numbers.
    Step first_step, last_step;
    uint64_t first = 0, last = 0, count = 0;
    uint64_t gap = 0;  // Between each two, or 0 if that varies.

    uint64_t at(Step step, std::optional<uint64_t> previous) const;
  };
  struct Stamp {
    Field field;
    std::map<uint32_t, Course> courses;

    uint64_t rise() const;
  };

  static std::optional<Stamp> follow(Field field, const std::deque<StepRecord>& recorded);

  std::vector<Stamp> stamps_;
};

}  // namespace tickrec::rerun

#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/step_record.hpp"
#include "format/records.hpp"

// A run is one object of the log: the records of consecutive steps. See docs/formats/log.md.
namespace tickrec::format {

constexpr uint64_t kMaxRunSteps = 4096;
// A writer ends a run once its actions and readings reach this size, so a run always fits in an
// object.
constexpr uint64_t kRunActionBytes = 1 << 20;

// Stores the records with the chain that the room gave them, and checks nothing: if one is missing,
// repeated or out of order, the run fails to decode.
Bytes encode_run(std::span<const StepRecord> records);

// The run as a LOG piece, which also lists the steps that finished without a hash.
Packed pack_run(std::span<const StepRecord> records);

// Throws kDamaged, naming the steps, unless the records are the ones that the room chained.
std::vector<StepRecord> decode_run(BytesView run);

// Reads a log run by run, and passes on only records that continue its chain (rule 6).
class LogReader {
 public:
  // `first` is the first step wanted. If the chain before it is known, it is checked too.
  explicit LogReader(Step first, std::optional<Chain> chain_before = std::nullopt)
      : next_(first), chain_(chain_before) {}

  // Returns the run's records from next() on. Throws kRefused if steps are missing before the run,
  // and kDamaged if it is damaged or belongs to another log. A throw changes nothing, so the caller
  // may try another copy.
  std::vector<StepRecord> read(BytesView run);

  Step next() const { return next_; }

 private:
  Step next_;
  std::optional<Chain> chain_;
};

}  // namespace tickrec::format

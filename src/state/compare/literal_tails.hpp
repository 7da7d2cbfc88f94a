#pragma once

#include "state/types/program.hpp"

namespace tickrec::types {

// A literal such as "a\0hunt" goes on after its first zero, and no symbol gives its length. It ends
// at the latest where the next thing starts that the build refers to.
class LiteralTails {
 public:
  // `program` must outlive it.
  explicit LiteralTails(const Program& program) : program_(program) {}

  // The bytes from `address` to that end, less any zeros there. Empty if it is in no literal, if
  // that has nothing after its first zero, or if the build has no table of its pieces.
  BytesView with_tail(uint64_t address);

 private:
  const Program& program_;
  std::optional<std::vector<uint64_t>> bounds_;  // In order, once they are needed.
};

}  // namespace tickrec::types

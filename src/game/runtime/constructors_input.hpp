// The constructors of an engine that owns its memory run in each process, before its first call.
// They act on that process, as an OutsideWorld scope does: they may start threads and open logs.
// But what they read can reach the world. So it is recorded, and given again as a static's is.
#pragma once

namespace tickrec::ingame {

// While this lasts, a call that only reads must_be_reproducible(), if such a constructor made it.
// Not in a re-run of a room that recorded nothing of its constructors.
class ConstructorsInput {
 public:
  explicit ConstructorsInput(bool only_reads = true);
  ConstructorsInput(const ConstructorsInput&) = delete;
  ~ConstructorsInput();

 private:
  bool is_in_effect_ = false;
};

}  // namespace tickrec::ingame

// Which of the patch's code can come upon something that the patch changes.
#pragma once

#include "graft/placement.hpp"

namespace tickrec::graft {

class Changes {
 public:
  // `placement` must outlive it.
  explicit Changes(const Placement& placement);

  bool are_none() const { return are_none_; }
  bool are_only_to_assets() const;
  // Whether it is changed, or calls, names or reads what is. It does not look behind variables or
  // tables of functions, since what those lead to runs at other times.
  bool affect(PieceId id) const { return is_affected_[id]; }
  // This does look behind them.
  bool may_affect_step_0() const;
  // Whether only the constructors and create() call it.
  bool is_only_for_set_up(PieceId id) const { return is_only_for_set_up_[id]; }
  // The recorded library, with traps in place of each function that the patch changes or drops, or
  // that names changed data. Whatever runs without meeting one, the patch would do alike.
  Bytes recorded_with_traps() const;

 private:
  std::vector<PieceId> set_up_functions() const;

  const Placement& placement_;
  const Patch& patch_;
  std::optional<PieceId> definition_;
  bool are_none_ = true;
  std::vector<bool> is_affected_, is_only_for_set_up_;
};

}  // namespace tickrec::graft

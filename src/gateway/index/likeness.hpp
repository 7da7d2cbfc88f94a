#pragma once

#include <functional>

#include "gateway/index/mark.hpp"

namespace tickrec::gateway {

// A mark without what sets it apart from others: ids, text, sizes and times. What remains decides
// its state, whichever recorders come and go: its kinds of holds and where they are, what the
// ledger has of it, and whether its proof is "verified" or "diverged". So marks with the same
// likeness can be counted and passed over together, without being read.
Mark likeness_of(const Mark& mark);

using LikenessTest = std::function<bool(const Mark& likeness)>;

// What a state depends on, beside the mark and its recorders.
struct Outlook {
  Goal goal{};
  bool hears_all = false;
};

inline bool depends_on_hearing(std::optional<MarkState> state) {
  return state == protocol::MarkSummary::UNREACHABLE || state == protocol::MarkSummary::LOST;
}

// Works out all that follows from the rest of a mark or a likeness, and drops holds that are over.
void derive(Mark& mark, const Outlook& outlook);

// Its row in the ledger would have been changed by a purge, or by the withdrawal of a window.
bool is_beyond_doubt(const Mark& mark);
// It is shown on recorders' word alone. Most are enrolled within a second.
bool is_unvouched(const Mark& mark);

}  // namespace tickrec::gateway

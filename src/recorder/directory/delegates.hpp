#pragma once

#include <deque>

#include "protocol/delegates.pb.h"
#include "recorder/directory/overlay.hpp"

namespace tickrec::recorder {

// Chooses the recorder through which this one reports (rule 37).
//
// The ring is cut into about as many stretches as each has recorders, and a stretch's delegate is
// the last in it that answers. Nothing depends on two recorders choosing alike: a delegate keeps
// nothing, and any recorder passes on whatever it is given.
class Delegates {
 public:
  // A fleet of up to `largest_without` recorders has none.
  Delegates(os::Host& host, const Roster& roster, Overlay& overlay, size_t largest_without);

  // It may be this recorder. Nothing, if the fleet is small or none has been found yet.
  std::optional<os::Address> current() const;
  // The fleet is large, and one will be found in a moment.
  bool is_awaited() const { return stretches() > 0 && candidates_.empty(); }
  // After it was silent, or did not know a call. The next takes its place at once.
  void failed(const os::Address& delegate);
  // Asks the ring now. It does so anyway, ever more seldom.
  os::Task<> choose();
  os::Signal& changed() { return changed_; }
  // About how many the fleet has. 0 if it is small.
  size_t stretches() const;

  os::Task<protocol::FindDelegates::Reply> answer(protocol::FindDelegates request);

 private:
  os::Task<> keep_choosing();
  os::Task<protocol::FindDelegates::Reply> name_candidates(protocol::FindDelegates request);

  os::Host& host_;
  const Roster& roster_;
  Overlay& overlay_;
  const size_t largest_without_;
  std::deque<os::Address> candidates_;       // The first is the delegate.
  std::map<os::Address, os::Time> shunned_;  // Until when.
  size_t chosen_among_ = 0;                  // Stretches. It chooses anew when there are more.
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder

#include "rerun/sweep/closed_sessions.hpp"

namespace tickrec::rerun {
namespace {

uint64_t prefix_of(BytesView session) {
  uint64_t prefix = 0;
  for (const char byte : session.substr(0, sizeof prefix))
    prefix = prefix << 8U | static_cast<uint8_t>(byte);
  return prefix;
}

}  // namespace

ClosedSessions::ClosedSessions(const Stored& stored) {
  for (int at = 0; at < std::min(stored.prefixes_size(), stored.next_steps_size()); ++at)
    next_steps_.emplace_hint(next_steps_.end(), stored.prefixes(at), Step(stored.next_steps(at)));
}

ClosedSessions::Stored ClosedSessions::stored() const {
  Stored stored;
  for (const auto& [prefix, next] : next_steps_) {
    stored.add_prefixes(prefix);
    stored.add_next_steps(next.number());
  }
  return stored;
}

std::optional<Step> ClosedSessions::next_step_of(BytesView session) const {
  const auto found = next_steps_.find(prefix_of(session));
  return found == next_steps_.end() ? std::nullopt : std::optional(found->second);
}

void ClosedSessions::close(BytesView session, Step next) { next_steps_[prefix_of(session)] = next; }

void ClosedSessions::reopen(BytesView session) { next_steps_.erase(prefix_of(session)); }

void ClosedSessions::keep_only(const std::vector<BytesView>& sessions) {
  std::map<uint64_t, Step> kept;
  for (const BytesView session : sessions) kept.insert(next_steps_.extract(prefix_of(session)));
  next_steps_ = std::move(kept);
}

}  // namespace tickrec::rerun

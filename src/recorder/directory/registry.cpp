#include "recorder/directory/registry.hpp"

#include <algorithm>

#include "base/prefix.hpp"

namespace tickrec::recorder {
namespace {

using News = protocol::Announce::News;
using protocol::Subject;

// So that one lost repeat costs nothing.
constexpr os::Duration kLife = 5 * Registry::kRepeatPeriod / 2;
// About 50 MB. Past it, old ids are left to the gateways' index.
constexpr size_t kMostIds = 250'000;

}  // namespace

Key registrar_key(BytesView id, unsigned registrar) {
  Key key = 0;
  for (const char byte : id.substr(0, sizeof key)) key = key << 8 | static_cast<uint8_t>(byte);
  return key + registrar * (UINT64_MAX / kRegistrars);
}

IdRange::IdRange(const Subject& subject)
    : marks(subject.kind() != Subject::SESSION && subject.prefix().size() <= 2 * MarkId::kSize),
      sessions(subject.kind() != Subject::MARK) {
  const Prefix<SessionId> prefix(subject.prefix());
  lowest = prefix.lowest().bytes().substr(0, marks ? MarkId::kSize : SessionId::kSize);
  highest = prefix.highest().bytes();
}

void Registry::hear(const News& news) {
  const Bytes& id = news.id();
  if (id.size() != MarkId::kSize && id.size() != SessionId::kSize) return;
  std::vector<Holder>& holders = holders_[id];
  std::erase_if(holders, [&](const Holder& holder) { return holder.address == news.holder(); });
  if (news.kind() == News::HAS) holders.push_back({news.holder(), loop_.now()});
  if (holders.empty() || (size() > kMostIds && !news.urgent())) holders_.erase(id);
  if (size() > kMostIds) {
    // Ids are random, so the next is nearly always an old one.
    const auto next = holders_.upper_bound(id);
    holders_.erase(next != holders_.end() ? next : holders_.begin());
  }
  if (news.urgent()) changed_.notify();
}

protocol::Findings Registry::find(const IdRange& range) const {
  protocol::Findings findings;
  for (auto entry = holders_.lower_bound(range.lowest);
       entry != holders_.end() && entry->first <= range.highest &&
       findings.matches_size() < protocol::kMostMatches;
       ++entry) {
    const auto& [id, holders] = *entry;
    if (!(id.size() == MarkId::kSize ? range.marks : range.sessions)) continue;
    protocol::Match& match = *findings.add_matches();
    match.set_id(id);
    for (const Holder& holder : holders) match.add_holders(holder.address);
  }
  return findings;
}

void Registry::expire() {
  const os::Time now = loop_.now();
  for (auto entry = holders_.begin(); entry != holders_.end();) {
    std::erase_if(entry->second, [&](const Holder& holder) { return now - holder.heard > kLife; });
    entry = entry->second.empty() ? holders_.erase(entry) : std::next(entry);
  }
}

}  // namespace tickrec::recorder

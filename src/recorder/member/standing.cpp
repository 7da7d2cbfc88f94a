#include "recorder/member/standing.hpp"

#include "base/text.hpp"

namespace tickrec::recorder {
namespace {

// By the facts that it stored before there was a ledger.
bool was_draining(const Store& store, const RecorderId& id) {
  format::Fact newest;
  for (const format::Fact& fact : store.tombstones.facts_of(MarkId())) {
    if (fact.key() == "draining/" + id.hex() && fact.counter() >= newest.counter()) newest = fact;
  }
  return !newest.value().empty();
}

}  // namespace

Standing::Standing(os::Host& host, Store& store, Identity& identity, protocol::RecorderInfo& self)
    : host_(host), store_(store), identity_(identity), self_(self) {
  const Neighbours& known = store.neighbours;
  stored_ = format::parse<StoredStanding>(known.standing(), "the recorder's standing");
  change([&](StoredStanding& stored) {
    if (stored.home().empty()) stored.set_home(identity.home());
    if (stored.home().empty()) {
      stored.set_home(known.last_address().value_or(self.address()));
      stored.set_has_old_records(known.last_address() || !store.tombstones.published().empty());
    }
    // It has lost its identity file, and with that its place.
    if (stored.has_row() && stored.row().recorder().id() != identity.id().view())
      stored.clear_row();
  });
  has_old_drain_ = was_draining(store, identity.id());
}

std::string Standing::why_fenced() const {
  return fmt::format(
      "its folder belongs at {}, so it only serves reads; if it has moved, run 'tickrec move {}'",
      printable(stored_.home()), self_.address());
}

protocol::RecorderInfo Standing::unfenced_self() const {
  protocol::RecorderInfo info = self_;
  info.set_id(identity_.id().bytes());
  return info;
}

bool Standing::is_draining() const {
  return stored_.row().state() != ledger::MemberRow::ACTIVE ||
         (has_old_drain_ && stored_.has_old_records());
}

std::optional<uint64_t> Standing::admitted_to() const {
  if (stored_.admitted_by_operator() || stored_.has_old_records()) return std::nullopt;
  return stored_.admitted_to();
}

void Standing::change(const std::function<void(StoredStanding&)>& edit) {
  edit(stored_);
  store_.neighbours.save_standing(stored_.SerializeAsString());
  identity_.set_home(stored_.home());
  const Bytes id = identity_.id().bytes();
  self_.set_id(is_fenced() ? fenced_id(id, self_.address()) : id);
}

void Standing::become_new() {
  identity_.renew(host_.random);
  has_old_drain_ = false;
  change([this](StoredStanding& stored) {
    stored.set_home(self_.address());
    stored.clear_moved();
    stored.clear_admitted_to();
    stored.clear_admitted_by_operator();
    stored.clear_row();
  });
}

os::Task<> Standing::sync() {
  co_await identity_.save();
  co_await store_.neighbours.sync();
}

}  // namespace tickrec::recorder

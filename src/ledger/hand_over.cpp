#include "ledger/hand_over.hpp"

#include "ledger/row_value.hpp"

namespace tickrec::ledger {
namespace {

constexpr uint64_t kBytesInChange = 100'000;
constexpr os::Duration kRetryPause = std::chrono::milliseconds(250);

}  // namespace

HandOver::HandOver(const Lineage& superseded) {
  heading_.mutable_absorb()->set_origin(superseded.origin());
}

HandOver::HandOver(const Keepers& superseded) : HandOver(superseded.lineage()) {
  for (const protocol::RecorderInfo& seat : superseded.seats())
    heading_.mutable_absorb()->add_keepers(seat.address());
}

// Messages that are joined end to end are read as one.
void HandOver::add(BytesView key, BytesView value) {
  Change change;
  *change.mutable_absorb()->add_rows() = to_row(key, value);
  if (changes_.empty() || changes_.back().size() >= kBytesInChange)
    changes_.push_back(heading_.SerializeAsString());
  change.AppendToString(&changes_.back());
}

os::Task<> HandOver::send(HandOver rows, os::Loop& loop, Client& client) {
  for (Bytes& change : rows.changes_) {
    for (;;) {
      const auto changed = co_await os::attempt(client.change(change));
      if (changed) break;
      co_await os::sleep(loop, kRetryPause);
    }
    Bytes().swap(change);
  }
}

}  // namespace tickrec::ledger

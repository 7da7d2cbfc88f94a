#include "recorder/duplicate_id_check.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// It also bounds the error in comparing the two uptimes.
constexpr os::Duration kTimeout = 1s;
// By then a recorder that has just started has heard the gateways that are up.
constexpr os::Duration kTimeToHearGateways = 5s;

bool share_one(const auto& these, const auto& those) {
  return std::ranges::find_first_of(these, those) != these.end();
}

}  // namespace

void DuplicateIdCheck::start(const os::Address& address, const Move& move) {
  if (!address.empty() && tasks_.size() == 0) tasks_.spawn(check(address, move));
}

os::Task<> DuplicateIdCheck::check(os::Address address, Move move) {
  auto other = co_await os::attempt(protocol::call(host_, address, protocol::Ping(), kTimeout));
  if (!other || other->recorder().id() != self_.id()) co_return;
  // An address that this recorder once had may still lead to it.
  if (other->recorder().address() == self_.address()) co_return;
  const std::chrono::milliseconds others_uptime(other->uptime_ms());
  const bool is_of_other_cluster = !other->gateways().empty() &&
                                   !share_one(move.gateways, other->gateways()) &&
                                   !share_one(move.gateways_heard, other->gateways_heard());
  if (other->recorder().address() == move.was_at && is_of_other_cluster) {
    // It is checked again for as long as the two have one id.
    if ((move.gateways_heard.empty() && uptime() < kTimeToHearGateways) ||
        (other->gateways_heard().empty() && others_uptime < kTimeToHearGateways))
      co_return;
    fail(Cause::kRefused,
         "this folder is a backup of the live recorder at {}, and has met that one's cluster, "
         "whose marks it would take. Try it with credentials of its own, from 'tickrec init'",
         move.was_at);
  }
  // Uptimes are measured apart by up to the timeout, so the addresses settle a close call.
  const os::Duration older_by = others_uptime - uptime();
  const bool is_close = std::chrono::abs(older_by) < 2 * kTimeout;
  const bool yields = is_close ? self_.address() > other->recorder().address() : older_by > 0s;
  if (!yields && other->uptime_ms() != 0) co_return;

  identity_.renew(host_.random);
  self_.set_id(identity_.id().bytes());
  log::warning("this folder is a copy of a live recorder's, and takes a new id", "other", address,
               "id", identity_.id());
  // If it fails, the scrub writes the file again.
  co_await os::attempt(identity_.save());
}

}  // namespace tickrec::recorder

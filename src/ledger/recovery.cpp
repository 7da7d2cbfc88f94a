#include "ledger/recovery.hpp"

#include <algorithm>
#include <deque>

#include "base/text.hpp"
#include "ledger/client.hpp"
#include "ledger/keepers.hpp"
#include "os/signing.hpp"
#include "protocol/authority.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using protocol::RecorderInfo;
using Replies = std::vector<std::pair<os::Address, FindLedger::Reply>>;

constexpr os::Duration kTimeout = std::chrono::seconds(3);
// Beside all the keepers that any of them names.
constexpr size_t kMostAsked = 64;

// It starts unlike a token or a certificate, so its signature is of no use as theirs.
template <typename Request>
Bytes to_sign(const Request& request, std::string_view token_id) {
  return fmt::format("{} {} {}", request.GetTypeName(), token_id, request.order());
}

template <typename Request>
Request signed_request(const typename Request::Order& order, const KeyHolder& holder) {
  Request request;
  request.set_order(order.SerializeAsString());
  request.set_consent(holder.sign(to_sign(request, holder.token_id)));
  return request;
}

template <typename Request>
void verify(const Request& request, std::string_view token_id, const std::string& authority) {
  if (authority.empty() || !os::verify(to_sign(request, token_id), request.consent(), authority))
    fail(Cause::kDenied, "that is not this cluster's key; check --dir");
}

os::Task<Replies> ask_around(os::Host& host, std::vector<os::Address> seeds) {
  std::set<os::Address> asked;
  os::Group<os::Address, FindLedger::Reply> calls(host.loop);
  const auto ask = [&](const os::Address& address) {
    if (asked.insert(address).second)
      calls.add(address, protocol::call(host, address, FindLedger(), kTimeout));
  };
  std::ranges::for_each(seeds, ask);
  Replies replies;
  std::optional<Error> failure;
  while (auto finished = co_await calls.next()) {
    if (!finished->outcome) {
      failure = finished->outcome.error();
      continue;
    }
    const FindLedger::Reply& reply = *finished->outcome;
    for (const RecorderInfo& seat : reply.known().keepers().seats()) ask(seat.address());
    for (const os::Address& other : reply.others()) {
      if (asked.size() < kMostAsked) ask(other);
    }
    replies.emplace_back(finished->key, reply);
  }
  if (replies.empty() && failure)
    fail(failure->cause(), "no recorder answers: {}", failure->what());
  if (replies.empty()) fail(Cause::kInvalid, "no recorder is known; name some with --recorders");
  co_return replies;
}

// Emptied keepers may answer for a ledger that they have just founded, which lacks `entry`.
os::Task<bool> has_quorum(os::Host& host, os::Address recorder, uint64_t entry) {
  const protocol::ReadLedger nothing;
  auto read = co_await os::attempt(protocol::call(host, recorder, nothing, Client::kTimeout));
  co_return read && read->clock().entry() >= entry;
}

// Most of the keepers are enough to drain the rest and go on without them. So only one more than
// that rest is sure to know of every acknowledged entry.
void assess_loss(const Replies& replies, const Keepers& keepers, RebuildResult& result) {
  size_t witnesses = 0;
  for (const RecorderInfo& seat : keepers.seats()) {
    const auto own = std::ranges::find_if(replies, [&](const auto& reply) {
      return reply.second.known().recorder().id() == seat.id();
    });
    if (own == replies.end()) result.silent_keepers.push_back(seat.address());
    if (own != replies.end() && own->second.whole()) ++witnesses;
  }
  result.may_have_lost_changes =
      witnesses == 0 || std::cmp_less(2 * witnesses, keepers.seats_size());
}

}  // namespace

KeyHolder key_holder(const os::Path& folder, std::string_view token) {
  return {protocol::read_token(token).token_id,
          std::bind_front(&protocol::Authority::sign, protocol::Authority::open(folder))};
}

void require_consent(const ConfirmMove& request, std::string_view token_id,
                     const std::string& authority) {
  verify(request, token_id, authority);
}

void require_consent(const Rebuild& request, std::string_view token_id,
                     const std::string& authority) {
  verify(request, token_id, authority);
}

os::Task<std::vector<MoveResult>> confirm_moves(os::Host& host, KeyHolder holder,
                                                std::vector<os::Address> addresses,
                                                Originals asking) {
  using Kind = MoveResult::Kind;
  const FindLedger question;
  std::vector<MoveResult> results;
  ConfirmMove::Order order;
  os::Group<size_t, FindLedger::Reply> originals(host.loop);
  for (const os::Address& address : addresses) {
    const FindLedger::Reply found = co_await protocol::call(host, address, question, kTimeout);
    if (found.has_fenced()) {
      if (asking == Originals::kAsk)
        originals.add(results.size(), protocol::call(host, found.was_at(), question, kTimeout));
      results.push_back({Kind::kMoved, found.fenced(), found.was_at()});
    } else {
      results.push_back({Kind::kWasNotFenced, found.known().recorder(), {}});
    }
  }
  while (auto original = co_await originals.next()) {
    MoveResult& result = results[original->key];
    if (original->outcome && original->outcome->known().recorder().id() == result.recorder.id())
      result.kind = Kind::kCopied;
  }
  for (MoveResult& result : results) {
    const auto is_its_twin = [&](const RecorderInfo& other) {
      return other.id() == result.recorder.id() && other.address() != result.recorder.address();
    };
    if (result.kind == Kind::kMoved && std::ranges::any_of(order.moved(), is_its_twin))
      result.kind = Kind::kCopied;
    *(result.kind == Kind::kCopied ? order.add_copied() : order.add_moved()) = result.recorder;
  }
  const auto request = signed_request<ConfirmMove>(order, holder);
  for (const os::Address& address : addresses)
    co_await protocol::call(host, address, request, kTimeout);
  co_return results;
}

os::Task<RebuildResult> rebuild_ledger(os::Host& host, KeyHolder holder,
                                       std::vector<os::Address> seeds, bool dry_run) {
  Replies replies = co_await ask_around(host, std::move(seeds));
  Keepers keepers;
  for (const auto& [address, reply] : replies) {
    if (is_newer(reply.known().keepers(), keepers)) keepers = reply.known().keepers();
  }
  RebuildResult result;
  assess_loss(replies, keepers, result);
  const auto worth = [&](const auto& found) {
    const Head& head = found.second.head();
    return std::tuple(!found.second.has_fenced(), head.keepers().lineage() == keepers.lineage(),
                      found.second.whole(), head.clock().entry());
  };
  const auto [source, best] = *std::ranges::max_element(replies, {}, worth);
  const bool is_alive = co_await has_quorum(host, source, best.head().clock().entry());
  if (is_alive && !outranks(keepers, best.known().keepers())) co_return RebuildResult();
  for (const auto& [address, reply] : replies) {
    if (!reply.has_fenced()) continue;
    if (best.has_fenced() || std::ranges::count(result.silent_keepers, reply.was_at()) > 0) {
      fail(
          Cause::kRefused,
          "nothing was changed: the folder of {} is at {}; run 'tickrec move {}' first, or stop it",
          printable(reply.was_at()), printable(address), printable(address));
    }
  }
  result.was_needed = true;
  result.source = best.known().recorder();
  result.as_of = best.head().clock();
  if (dry_run) co_return result;

  Rebuild::Order order;
  order.set_recorder(result.source.id());
  *order.mutable_replaces() = keepers.lineage();
  const auto request = signed_request<Rebuild>(order, holder);
  co_await protocol::call(host, source, request, kTimeout);
  co_await has_quorum(host, source, result.as_of.entry());
  co_return result;
}

}  // namespace tickrec::ledger

#include "gateway/changes/rules.hpp"

#include "ledger/rows.hpp"

namespace tickrec::gateway {

os::Task<protocol::ListRules::Reply> list_rules(ledger::Client& client) {
  protocol::ReadLedger request;
  request.set_stale_will_do(true);
  const std::array prefixes{ledger::kTurnRows, ledger::kRuleRows};
  for (const BytesView prefix : prefixes) {
    protocol::ReadLedger::Range& range = *request.add_ranges();
    range.set_first(Bytes(prefix));
    range.set_end(ledger::end_of(prefix));
  }
  const protocol::ReadLedger::Reply read = co_await client.read(std::move(request));
  protocol::ListRules::Reply reply;
  reply.set_confirmed(read.confirmed());
  std::map<Bytes, uint64_t> taken_until_ms;
  for (const protocol::LedgerRow& row : read.rows()) {
    if (row.key().starts_with(ledger::kTurnRows)) {
      taken_until_ms[row.key()] = ledger::parse_row<ledger::TurnRow>(row.value()).until_ms();
      continue;
    }
    auto stored = ledger::parse_row<ledger::RuleRow>(row.value());
    protocol::ListRules::Entry& entry = *reply.add_rules();
    entry.set_id(row.key().substr(ledger::kRuleRows.size()));
    entry.mutable_rule()->Swap(stored.mutable_rule());
    entry.mutable_progress()->Swap(stored.mutable_progress());
    entry.set_version(stored.version());
    entry.set_added_by(stored.added().by());
    entry.set_added_unix_ms(stored.added().unix_ms());
    entry.set_is_due(taken_until_ms[ledger::turn_key(entry.id())] <= read.clock().time_ms());
  }
  co_return reply;
}

os::Task<protocol::ChangeRule::Reply> change_rule(Proposer& proposer, protocol::Caller caller,
                                                  protocol::ChangeRule request) {
  co_await proposer.prepare();
  ledger::Change change;
  *change.mutable_rule() = request;
  // A turn alone is harmless to repeat.
  if (!request.has_turn() || request.has_progress()) proposer.sign(change, caller, request.nonce());
  const ledger::Answer answer = co_await proposer.propose(std::move(change));
  protocol::ChangeRule::Reply reply;
  reply.set_version(answer.version());
  co_return reply;
}

}  // namespace tickrec::gateway

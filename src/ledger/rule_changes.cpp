#include "base/limits.hpp"
#include "ledger/judging.hpp"

namespace tickrec::ledger {
namespace {

void take_turn(Judging& judging, const protocol::ChangeRule& change, RuleRow rule) {
  const uint64_t now_ms = judging.context.time_ms;
  TurnRow turn = judging.rows.get<TurnRow>(turn_key(change.id())).value_or(TurnRow());
  if ((turn.id() != change.turn().id() && now_ms < turn.until_ms()) ||
      (change.has_progress() && change.version() != rule.version()))
    return judging.refuse(Answer::CHANGED, "another gateway has taken the rule over");
  turn.set_id(change.turn().id());
  turn.set_until_ms(now_ms + change.turn().for_ms());
  judging.rows.put(turn_key(change.id()), turn);
  if (!change.has_progress()) return;
  announce_incidents(judging, change.id(), rule, change.progress());
  *rule.mutable_progress() = change.progress();
  rule.set_version(judging.context.entry);
  judging.rows.put(rule_key(change.id()), rule);
}

void add_rule(Judging& judging, const protocol::ChangeRule& change) {
  if (!require_room(judging)) return;
  if (judging.rows.under<RuleRow>(kRuleRows).size() >= limits::kRules) {
    return judging.refuse(Answer::FULL, "a cluster has up to {} rules; remove one first",
                          limits::kRules);
  }
  RuleRow rule;
  *rule.mutable_rule() = change.add();
  *rule.mutable_added() = judging.stamp();
  *rule.mutable_progress() = change.progress();
  rule.set_version(judging.context.entry);
  judging.rows.put(rule_key(change.id()), rule);
}

}  // namespace

void apply(Judging& judging, const protocol::ChangeRule& change) {
  std::optional<RuleRow> rule = judging.rows.get<RuleRow>(rule_key(change.id()));
  if (change.has_add()) {
    if (!rule) add_rule(judging, change);
  } else if (!rule) {
    judging.refuse(Answer::RELEASED, "there is no rule {}", to_hex(change.id()));
  } else if (change.has_turn()) {
    take_turn(judging, change, std::move(*rule));
  } else if (change.remove()) {
    judging.rows.erase(rule_key(change.id()));
    judging.rows.erase(turn_key(change.id()));
  }
}

}  // namespace tickrec::ledger

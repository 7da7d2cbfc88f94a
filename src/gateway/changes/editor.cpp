#include "gateway/changes/editor.hpp"

#include "base/text.hpp"
#include "gateway/query/summaries.hpp"
#include "ledger/change_form.hpp"
#include "protocol/edit_keys.hpp"

namespace tickrec::gateway {
namespace {

using protocol::EditMark;

// Protobuf's maps have no order.
std::map<std::string, std::string> in_order(
    const google::protobuf::Map<std::string, std::string>& facts) {
  return {facts.begin(), facts.end()};
}

// It names no mark yet. Throws kInvalid.
ledger::Change change_for(const EditMark& request) {
  ledger::Change change;
  change.mutable_edit()->set_mark(MarkId().bytes());
  change.mutable_edit()->set_nonce(request.nonce());
  for (const auto& [key, text] : in_order(request.facts())) {
    ledger::Edit::Value& value = *change.mutable_edit()->add_values();
    value.set_key(key);
    value.set_value(text);
    if (request.was().contains(key)) value.set_was(request.was().at(key));
  }
  for (const auto& [key, was] : in_order(request.was())) {
    if (!request.facts().contains(key))
      fail(Cause::kInvalid, "'was' names '{}', which is not being set", printable(key));
  }
  ledger::check_form(change);
  return change;
}

// A duplicate that is opened again stands for itself.
bool ends_a_duplicate(const EditMark& request, const Mark& mark) {
  const auto status = request.facts().find("status");
  return status != request.facts().end() && (status->second == "open" || status->second.empty()) &&
         !request.facts().contains(protocol::kDuplicateOfKey) &&
         !protocol::value_of(summarize(mark).facts(), protocol::kDuplicateOfKey).empty();
}

}  // namespace

os::Task<EditMark::Reply> Editor::edit(Receipt receipt, EditMark request) {
  ledger::Change change = change_for(request);
  co_await proposer_.prepare_for_marks();
  SeenVersion seen = proposer_.seen_by(receipt, version_in(request));
  const MarkRef mark = co_await locator_.find_mark(request.mark());
  for (const KnownEdit& edit : mark->edits) {
    if (request.facts().contains(edit.row.key()))
      seen.consider(edit.row.stamp().version(), edit.row.stamp().time_ms());
  }
  change.mutable_edit()->set_mark(mark->id.bytes());
  change.set_seen(request.version());
  proposer_.sign(change, receipt.caller, request.nonce());
  change.set_seen(seen.version());
  // After signing, since a repeat of the request must be known for one though the link has gone.
  if (ends_a_duplicate(request, *mark)) {
    auto& values = *change.mutable_edit()->mutable_values();
    values.Add()->set_key(protocol::kDuplicateOfKey);
    std::ranges::sort(values, {}, &ledger::Edit::Value::key);
  }
  if (!request.has_version() && request.was().empty() && seen.is_exact() && seen.timed_at()) {
    change.mutable_edit()->set_blind_since_ms(seen.received_by_ms());
    change.mutable_edit()->set_timed_at(*seen.timed_at());
  }

  const std::vector<MarkRef> marks(1, mark);
  co_await enroller_.introduce(marks);
  const ledger::Answer answer = co_await proposer_.propose(std::move(change));
  EditMark::Reply reply;
  protocol::MarkSummary& summary = *reply.mutable_summary() = summarize(*mark);
  // The keepers may have been lost to this gateway just after they answered.
  if (proposer_.feed().version() < answer.version()) {
    for (const auto& [key, value] : request.facts()) (*summary.mutable_facts())[key] = value;
  }
  co_return reply;
}

}  // namespace tickrec::gateway

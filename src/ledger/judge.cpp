#include "ledger/judge.hpp"

#include "base/text.hpp"
#include "ledger/change_form.hpp"
#include "ledger/event_queue.hpp"

namespace tickrec::ledger {
namespace {

constexpr BytesView kAnswerRows = "j/a/";  // A request's id: Answer.
constexpr BytesView kAnswersToForget = "j/f/";

bool require_good_token(Judging& judging) {
  const Change& change = judging.change;
  if (judging.rows.has(token_key(judging.context.proposer_token))) {
    judging.refuse(Answer::TOKEN_REVOKED, "the token of the server that asked was revoked");
    return false;
  }
  if (change.token_id().empty()) return true;
  const bool revoked = judging.rows.has(token_key(change.token_id()));
  if (!revoked && judging.context.unix_ms < change.token_expires_unix_ms()) return true;
  judging.refuse(revoked ? Answer::TOKEN_REVOKED : Answer::TOKEN_EXPIRED,
                 "the token of '{}' {}; ask an operator for a new one from 'tickrec token'",
                 printable(change.by()), revoked ? "was revoked" : "has expired");
  return false;
}

// It may be from before a rebuild, which lost that entry.
bool require_real_version(Judging& judging) {
  if (judging.change.seen() <= judging.context.entry) return true;
  judging.refuse(Answer::CHANGED, "the ledger has no version {}; look again",
                 judging.change.seen());
  return false;
}

Answer answer_to(Judging judging) {
  const Bytes& request = judging.change.request();
  if (!request.empty()) {
    if (auto first = judging.rows.get<Answer>(row_key(kAnswerRows, request))) return *first;
  }
  judging.answer.set_version(judging.context.entry);
  if (require_good_token(judging) && require_real_version(judging))
    visit(judging.change, [&](const auto& kind) { apply(judging, kind); });
  queue_events(judging);
  // That refusal only says "not yet".
  if (request.empty() || judging.answer.refusal() == Answer::UPGRADING)
    return std::move(judging.answer);
  // Nothing else bounds what refusals take, and they would in the end leave marks no room.
  if ((judging.context.is_overfull || judging.context.is_on_reserve) &&
      judging.answer.refusal() != Answer::NONE) {
    judging.answer.set_forgotten(true);
  } else {
    judging.rows.put(row_key(kAnswerRows, request), judging.answer);
    judging.rows.schedule(kAnswersToForget, judging.context.time_ms + kAnswerMemory.count(),
                          request);
  }
  return std::move(judging.answer);
}

}  // namespace

Bytes judge(Table& table, const Context& context, BytesView change) {
  Change parsed;
  try {
    parsed = format::parse<Change>(change, "the change");
    check_form(parsed);
  } catch (const Error& error) {
    Answer answer;
    answer.set_refusal(Answer::MALFORMED);
    answer.set_why(error.what());
    answer.set_version(context.entry);
    return answer.SerializeAsString();
  }
  return answer_to({TypedTable(table), context, parsed, {}}).SerializeAsString();
}

void on_tick(Table& table, const Context& context) {
  TypedTable rows(table);
  tend_bin(rows, context);
  tend_admissions(rows, context);
  sweep_events(rows);
  if (TotalsRow totals = rows.totals(); totals.full() != context.is_full) {
    totals.set_full(context.is_full);
    rows.put(kTotalsKey, totals);
  }
  for (const Bytes& request : rows.take_due(kAnswersToForget, context.time_ms))
    rows.erase(row_key(kAnswerRows, request));
}

}  // namespace tickrec::ledger

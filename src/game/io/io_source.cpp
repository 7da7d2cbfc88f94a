#include "game/io/io_source.hpp"

#include "game/io/call_table.hpp"
#include "game/io/calls.hpp"

namespace tickrec::game {

int64_t IoSource::answer(const CallRule& rule, const IoCall& call) {
  if (rule.subject != CallRule::Subject::kBytes) state.cursor = {};
  if (rule.subject == CallRule::Subject::kPath) calls::look_for_link(*this, call.path);
  return rule.ask(*this, call);
}

void IoSource::keep(const Reading& reading) {
  log(reading);
  state.answers[question_of(reading)].keep({reading.error, Bytes(reading.answer)});
}

void IoSource::note_newer_feature() {
  if (!std::exchange(state.uses_newer_feature, true))
    log({.kind = ReadingKind::kNewFeature, .number = kFeatureOfVersion3});
}

void IoSource::forget_step() {
  calls::end_repeat(state);
  state.changes.forget_step();
  state.progress = {};
  state.changed_answers.clear();
  state.clock.reset();
  state.answers.clear();
  state.cursor = {};
}

bool IoSource::may_change(const IoQuestion& question) {
  using enum ReadingKind;
  const ReadingKind kind = question.kind;
  if (kind == kFact) return calls::is_fact_of_a_file(question.number);
  return kind != kBytes && kind != kDevice && kind != kLock && kind != kSetMask &&
         kind != kSetVariable && kind != kShared;
}

}  // namespace tickrec::game

#include "base/error.hpp"
#include "format/first_answers.hpp"

// Any bytes either fail as damaged readings, or have answers that are taken once and then no more.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  format::FirstAnswerFilter filter;
  Bytes taken;
  try {
    taken = filter.take_new({data, size});
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
    return 0;
  }
  format::may_ask_again({data, size});
  TICKREC_ASSERT(filter.take_new({data, size}).empty());
  TICKREC_ASSERT(format::FirstAnswerFilter().take_new(taken) == taken);
  const Bytes history = format::history_of_set_up({data, size});
  TICKREC_ASSERT(format::after_set_up(history).empty());
  format::answers_at(history, Step(0));
  return 0;
}

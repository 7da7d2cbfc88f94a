// F8. A press is an order to the host, and its answer is an action of a later step.
#include <list>
#include <string>

#include "game/server/events.hpp"
#include "game/server/lasting.hpp"
#include "tickrec/server.h"

namespace tickrec::ingame {
namespace {

// As many as can be pending. A server need not read them.
constexpr size_t kMostAnswers = 1024;

struct MarkAnswer {
  uint32_t player = 0;
  std::string text;
};

Lasting<std::list<MarkAnswer>> mark_answers;
Lasting<MarkAnswer> last_mark_answer;

std::string_view text_or_empty(const char* text) { return text != nullptr ? text : ""; }

}  // namespace

void take_answer(uint32_t player, std::string_view text) {
  if (mark_answers->size() == kMostAnswers) mark_answers->pop_front();
  mark_answers->push_back({player, std::string(text)});
}

extern "C" {

void tickrec_mark(uint32_t player, const char* tester, const char* note) {
  order_host(wire::Order::Kind::kMark, player,
             {text_or_empty(tester), wire::bytes_of('\0'), text_or_empty(note)});
}

const char* tickrec_next_answer(uint32_t* player) {
  if (mark_answers->empty()) return nullptr;
  *last_mark_answer = std::move(mark_answers->front());
  mark_answers->pop_front();
  if (player != nullptr) *player = last_mark_answer->player;
  return last_mark_answer->text.c_str();
}

}  // extern "C"
}  // namespace tickrec::ingame

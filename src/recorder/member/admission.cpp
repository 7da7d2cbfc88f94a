#include "recorder/member/admission.hpp"

#include "base/log.hpp"
#include "ledger/admission.hpp"
#include "ledger/keepers.hpp"
#include "ledger/rows.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kShortestPause = std::chrono::seconds(1);
// A press may be waiting.
constexpr os::Duration kAnswerTime = std::chrono::milliseconds(500);

}  // namespace

Admission::Admission(os::Loop& loop, const protocol::RecorderInfo& self, Standing& standing,
                     ledger::Client& client, std::function<os::Duration()> pause,
                     std::function<void()> on_change)
    : loop_(loop),
      self_(self),
      standing_(standing),
      client_(client),
      pause_(std::move(pause)),
      on_change_(std::move(on_change)),
      asked_(loop),
      tasks_(loop) {
  tasks_.spawn(keep_asking());
}

bool Admission::is_given() const {
  const std::optional<uint64_t> origin = standing_.admitted_to();
  return !origin || (*origin != 0 && *origin == client_.keepers().lineage().origin());
}

os::Task<> Admission::settle() {
  if (is_needed() && !has_asked_) co_await asked_.wait_for(2 * kAnswerTime);
}

void Admission::hear_of(uint64_t origin) {
  const ledger::Keepers& known = client_.keepers();
  if (origin == 0 || origin == standing_.stored().admitted_to() ||
      (known.in_use() && origin != known.lineage().origin()))
    return;
  standing_.change([&](StoredStanding& stored) { stored.set_admitted_to(origin); });
  on_change_();
}

bool Admission::hear_from_operator() {
  if (is_given()) return false;
  const bool was_needed = is_needed();
  standing_.change([](StoredStanding& stored) { stored.set_admitted_by_operator(true); });
  on_change_();
  return was_needed;
}

os::Task<> Admission::keep_asking() {
  for (;;) {
    if (is_needed() && !standing_.is_fenced()) co_await os::attempt(ask());
    const bool was_awaited = std::exchange(has_asked_, is_needed() && !standing_.is_fenced());
    if (has_asked_ && !was_awaited) {
      log::warning("the recorder stores nothing", "why", ledger::why_not_admitted(self_.address()));
      on_change_();
    }
    asked_.notify();
    const os::Time next =
        has_asked_ ? loop_.now() + std::max(kShortestPause, pause_()) : os::kNever;
    co_await client_.moved().wait_until(next);
  }
}

os::Task<> Admission::ask() {
  const uint64_t origin = client_.keepers().lineage().origin();
  if (ledger::seat_of(client_.keepers(), self_) < 0) {
    protocol::ReadLedger question;
    question.set_stale_will_do(true);
    question.add_ranges()->set_first(ledger::admission_key(self_.address()));
    const protocol::ReadLedger::Reply read = co_await client_.read(question, kAnswerTime);
    if (read.rows().empty()) co_return;
  }
  hear_of(origin);
}

}  // namespace tickrec::recorder

#include "recorder/member/enroller.hpp"

#include "ledger/mark_row.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kPeriod = 2s;
// A gateway that is still heard this long after a mark has had the time to enrol it.
constexpr os::Duration kGatewaysTurn = 30s;
constexpr int kMarksInChange = 100;
constexpr size_t kMostWaiting = 10'000;  // The rest are left to the next gateway.

}  // namespace

Enroller::Enroller(os::Loop& loop, Store& store, Member& member,
                   std::function<bool()> hears_no_gateway)
    : loop_(loop),
      store_(store),
      member_(member),
      hears_no_gateway_(std::move(hears_no_gateway)),
      tasks_(loop) {
  tasks_.spawn(run());
}

void Enroller::note_saved(const MarkId& mark, const HoldId& window) {
  const Copy* copy = store_.holds.find(window);
  if (copy != nullptr && copy->mark == mark && copy->purpose == format::Hold::WINDOW &&
      waiting_.size() < kMostWaiting)
    waiting_.try_emplace(window, Waiting{loop_.now(), store_.pager.keep(copy->session)});
}

os::Task<> Enroller::run() {
  for (;;) {
    co_await os::sleep(loop_, kPeriod);
    const bool is_needed = hears_no_gateway_();
    std::erase_if(waiting_, [&](const auto& noted) {
      return store_.holds.find(noted.first) == nullptr ||
             (!is_needed && noted.second.since < loop_.now() - kGatewaysTurn);
    });
    if (is_needed && !waiting_.empty()) co_await os::attempt(enrol_some());
  }
}

os::Task<> Enroller::enrol_some() {
  const std::optional<int64_t> ledger_unix_ms = member_.ledger_unix_ms();
  if (!ledger_unix_ms) co_return;
  ledger::Enrol news;
  for (auto noted = waiting_.begin(); noted != waiting_.end() && news.marks_size() < kMarksInChange;
       ++noted)
    *news.add_marks() = row_for(*store_.holds.find(noted->first), *ledger_unix_ms);
  co_await member_.enrol(news);
  for (const ledger::MarkRow& row : news.marks())
    waiting_.erase(HoldId(row.windows(0).hold().id()));
}

ledger::MarkRow Enroller::row_for(const Copy& copy, int64_t ledger_unix_ms) const {
  auto hold = format::parse<format::Hold>(copy.summary, "a hold");
  ledger::MarkRow row = ledger::new_mark_row(hold.mark(), hold.session());
  hold.clear_mark();
  hold.clear_session();
  ledger::MarkRow::Window& window = *row.add_windows();
  *window.mutable_hold() = std::move(hold);
  window.set_bytes(copy.sums.bytes);
  if (copy.made != os::Time::min()) {
    row.set_age_ms((loop_.now() - copy.made) / 1ms);
    row.set_saved_after_unix_ms(ledger_unix_ms - (loop_.now() - copy.made) / 1ms);
  }
  return row;
}

}  // namespace tickrec::recorder

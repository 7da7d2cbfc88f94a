#include "recorder/repair/start_copier.hpp"

#include "base/log.hpp"
#include "format/window.hpp"
#include "recorder/store/listing.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostJobs = 4096;
constexpr int kTries = 3;
constexpr os::Duration kRetryPause = 2s;
constexpr os::Duration kLongestWait = 1s;  // Well within a gateway's patience with an order.
constexpr int kPiecesInStore = 512;

}  // namespace

StartCopier::StartCopier(os::Loop& loop, Store& store, protocol::ObjectSender& sender,
                         os::Turnstile& turnstile)
    : loop_(loop),
      store_(store),
      sender_(sender),
      turnstile_(turnstile),
      changed_(loop),
      task_(loop) {
  task_.spawn(run());
}

void StartCopier::follow(const format::Hold& hold, const os::Address& to) {
  const Job job{SessionId(hold.session().id()),
                MarkId(hold.mark().id()),
                {Step(hold.session().first_step()), Step(hold.mark().step())},
                to};
  const StoredSession* session = store_.history.find(job.session);
  if (hold.purpose() != format::Hold::WINDOW || job.steps.last <= job.steps.first ||
      session == nullptr || jobs_.size() == kMostJobs ||
      !session->coverage().restorable().covers({job.steps.first, job.steps.first}) || is_held(job))
    return;
  jobs_.push_back(job);
  changed_.notify();
}

// As by the lead-up of an early mark.
bool StartCopier::is_held(const Job& job) const {
  Coverage held;
  for (const Copy* copy : store_.holds.of_session(job.session)) {
    if (copy->mark == job.mark) held.add(copy->sums.coverage);
  }
  return held.restorable().covers(job.steps);
}

os::Task<bool> StartCopier::has_sent(SessionId session) {
  const os::Time deadline = loop_.now() + kLongestWait;
  while (std::ranges::count(jobs_, session, &Job::session) > 0) {
    if (!co_await changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

os::Task<> StartCopier::run() {
  for (;;) {
    while (jobs_.empty()) co_await changed_.wait();
    const Job job = jobs_.front();
    for (int tries = 1;; ++tries) {
      os::Task<> sending = turnstile_.pass(send(job));
      const os::Outcome<> sent = co_await os::attempt(std::move(sending));
      if (sent) {
        jobs_.pop_front();
        break;
      }
      if (tries == kTries) {
        log::warning("starts did not follow their marks", "to", job.to, "why", sent.error().what());
        std::erase_if(jobs_, [&job](const Job& other) { return other.to == job.to; });
        break;
      }
      co_await os::sleep(loop_, kRetryPause);
    }
    changed_.notify();
  }
}

// It is given no age, or a full recorder would evict its first part to make room for its last.
os::Task<> StartCopier::send(Job job) {
  const Pager::Use use = co_await store_.pager.use(job.session);
  const protocol::ListPieces::Reply listed = list_pieces(store_, job.session, job.steps);
  const format::WindowPlan plan =
      format::plan_window({listed.pieces().begin(), listed.pieces().end()}, job.steps);
  if (!plan.whole()) co_return;
  const std::vector<format::Piece> pieces = plan.pieces();
  for (size_t next = 0; next < pieces.size();) {
    protocol::Store part;
    *part.mutable_session() = listed.session();
    part.set_repair(true);
    part.set_ended(listed.ended());
    while (next < pieces.size() && part.pieces_size() < kPiecesInStore)
      *part.add_pieces() = pieces[next++];
    co_await sender_.deliver(job.to, std::move(part));
  }
}

}  // namespace tickrec::recorder

#include "cli/rule_runner.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/log.hpp"
#include "cli/incident_marks.hpp"
#include "cli/rule_sessions.hpp"
#include "protocol/mark_maker.hpp"
#include "rerun/sweep/rule_tally.hpp"
#include "rerun/sweep/searchers.hpp"

namespace tickrec::cli {
namespace {

using namespace std::chrono_literals;
using protocol::ChangeRule;
using rerun::RuleTally;

constexpr int kLookEveryMs = 2000;
// Another gateway takes a rule over this long after the one that had the turn was last heard.
constexpr uint64_t kTurnMs = 10'000;
constexpr os::Duration kRenewEvery = 3s;
constexpr uint64_t kLongestRestMs = 15'000;
// Of the share for marks. Testers' presses are first limited at 65%.
constexpr uint32_t kUpToPercent = 50;

// Thrown through the loop, to end whatever call is blocking.
struct Interrupted : std::runtime_error {
  using std::runtime_error::runtime_error;
};

os::Task<> interrupt_when_readable(os::RealHost& real, int fd) {
  co_await real.readable(fd);
  throw Interrupted("the gateway is stopping");
}

// One gateway's turn at a rule. It may be cut off anywhere, and only work is lost.
class Round {
 public:
  Round(Context& context, protocol::ListRules::Entry entry)
      : context_(context),
        entry_(std::move(entry)),
        check_{entry_.rule().check_name(), entry_.rule().check()},
        progress_(entry_.progress()),
        tally_(entry_.id(), entry_.rule(), progress_),
        turn_(context.host().random()) {}

  void run() {
    context_.ask(turn_for(kTurnMs));
    os::Scope renewing(context_.host().loop);
    renewing.spawn(keep_the_turn());
    progress_.clear_trouble();
    bool leaves_more = false;
    try {
      leaves_more = sweep();
    } catch (const Error& error) {
      progress_.set_trouble(error.what());
    }
    // The ledger must have an incident before it is marked, or the cap could be passed.
    if (!progress_.to_mark().empty()) {
      save(kTurnMs);
      mark();
    }
    renewing.cancel();
    save(leaves_more && progress_.trouble().empty()
             ? 0
             : std::min(entry_.rule().every_ms(), kLongestRestMs));
  }

 private:
  ChangeRule turn_for(uint64_t time_ms) const {
    ChangeRule change;
    change.set_id(entry_.id());
    change.mutable_turn()->set_id(turn_);
    change.mutable_turn()->set_for_ms(time_ms);
    return change;
  }

  os::Task<> keep_the_turn() {
    const ChangeRule renewal = turn_for(kTurnMs);
    for (;;) {
      co_await os::sleep(context_.host().loop, kRenewEvery);
      const auto kept = co_await os::attempt(context_.gateways().call(renewal));
      if (!kept && kept.error().cause() != Cause::kUnavailable)
        throw Interrupted(kept.error().what());
    }
  }

  void save(uint64_t turn_ms) {
    ChangeRule change = turn_for(turn_ms);
    if (progress_.SerializeAsString() != entry_.progress().SerializeAsString())
      *change.mutable_progress() = progress_;
    change.set_version(entry_.version());
    change.set_nonce(turn_);
    const uint64_t version = context_.ask(change).version();
    if (change.has_progress()) entry_.set_version(version);
    *entry_.mutable_progress() = progress_;
  }

  void look_at_sessions() {
    const int64_t now_unix_ms = context_.host().loop.unix_ms();
    RuleTally::Listing listing = list_sessions_for(context_, entry_.rule(), progress_);
    tally_.note_look(now_unix_ms, evicted_until(context_), listing.is_whole);
    if (!listing.is_whole)
      progress_.set_trouble("some recorders are silent, and may have steps that it cannot see");
    tally_.look_at(std::move(listing));
  }

  // Whether more is ready to be swept.
  bool sweep() {
    constexpr size_t kSessionsForASlot = 8;
    look_at_sessions();
    if (tally_.plan(1).sessions.empty()) return false;
    const std::chrono::milliseconds step_timeout(entry_.rule().step_timeout_ms());
    rerun::Searchers searchers(
        context_.real(), context_.settings(),
        {.trial = {.check = check_, .player = {.step_timeout = step_timeout}},
         .most_on_workers = SIZE_MAX,
         .most_here = 0,
         .urgency = protocol::Query::RULE});
    if (searchers.slots() == 0) {
      progress_.set_trouble("no worker is up");
      return false;
    }
    const RuleTally::Plan plan = tally_.plan(kSessionsForASlot * searchers.slots());
    tally_.add(rerun::sweep(plan.sessions, searchers.slots(),
                            std::bind_front(&rerun::Searchers::search, &searchers), plan.earlier));
    return plan.leaves_more;
  }

  void mark() {
    const std::map<Moment, Bytes> earlier = marks_tagged(context_, tag_of(check_));
    const std::string own_tag = "rule-" + to_hex(entry_.id());
    const std::map<Moment, Bytes> own = marks_tagged(context_, own_tag);
    protocol::MarkMaker maker(context_.host(), context_.gateways(), context_.settings().copies,
                              kUpToPercent);
    for (int left = progress_.to_mark_size(); left > 0; --left) {
      const protocol::RuleProgress::Finding incident = progress_.to_mark(0);
      const Moment moment{incident.session(), incident.steps().first()};
      if (const bool is_own = own.contains(moment); is_own || earlier.contains(moment)) {
        tally_.end_marking((is_own ? own : earlier).at(moment), is_own);
        continue;
      }
      format::MarkInfo info = incident_mark("rule", check_, incident.text());
      info.set_id(incident.mark());
      info.set_tester(entry_.added_by());
      info.add_tags(own_tag);
      const auto marked = context_.run(
          os::attempt(maker.mark(to_hex(moment.first), Step(moment.second), info, {})));
      progress_.set_mark_trouble(marked ? "" : marked.error().what());
      if (!marked && marked.error().cause() == Cause::kUnavailable) {
        // The next round tries the others first.
        auto& waiting = *progress_.mutable_to_mark();
        std::rotate(waiting.pointer_begin(), waiting.pointer_begin() + 1, waiting.pointer_end());
        return;
      }
      tally_.end_marking(marked ? incident.mark() : "", static_cast<bool>(marked));
    }
  }

  Context& context_;
  protocol::ListRules::Entry entry_;  // As the ledger has it.
  const rerun::CheckSource check_;
  protocol::RuleProgress progress_;
  RuleTally tally_;
  const uint64_t turn_;
};

void run_due_rules(Context& context) {
  auto listed = context.run(os::attempt(context.gateways().call(protocol::ListRules())));
  if (!listed || !listed->confirmed()) return;
  for (const protocol::ListRules::Entry& due : listed->rules()) {
    if (!due.is_due()) continue;
    try {
      // The rounds before this one may have been long.
      const protocol::ListRules::Reply now = context.ask(protocol::ListRules());
      const auto entry = std::ranges::find(now.rules(), due.id(), &protocol::ListRules::Entry::id);
      if (entry != now.rules().end() && entry->is_due()) Round(context, *entry).run();
    } catch (const Error& error) {
      if (error.cause() == Cause::kRefused) continue;  // Another gateway has it.
      log::warning("rule not run", "rule", to_hex(due.id()), "error", error.what());
    }
  }
}

}  // namespace

RuleRunner::RuleRunner(protocol::Settings settings, std::vector<os::Address> gateway)
    : settings_(std::move(settings)), stopping_(eventfd(0, EFD_CLOEXEC), "start to run rules") {
  settings_.gateways = std::move(gateway);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

RuleRunner::~RuleRunner() {
  thread_.request_stop();
  eventfd_write(stopping_.get(), 1);
}

void RuleRunner::run(const std::stop_token& stop) const {
  std::optional<Context> context;
  for (;;) {
    pollfd stopping{.fd = stopping_.get(), .events = POLLIN};
    ::poll(&stopping, 1, kLookEveryMs);
    if (stop.stop_requested()) return;
    try {
      if (!context)
        context.emplace(std::map<std::string, std::string>(), false).use_settings(settings_);
      os::Scope watching(context->host().loop);
      watching.spawn(interrupt_when_readable(context->real(), stopping_.get()));
      run_due_rules(*context);
    } catch (const std::exception& error) {
      log::info("rules interrupted", "why", error.what());
      context.reset();
    }
  }
}

}  // namespace tickrec::cli

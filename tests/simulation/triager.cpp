#include "simulation/triager.hpp"

#include "base/log.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 10s;
constexpr const char* kBinned = "binned";
constexpr const char* kPurged = "purged";

bool is_released(Registers& state) { return !state["state"].empty(); }

// The ledger may purge a binned mark by itself. LedgerTap judges whether that was due.
bool is_purged(Registers& state) { return !std::exchange(state["state"], kPurged).empty(); }

bool put_in_bin(Registers& state) {
  if (!is_released(state)) state["state"] = kBinned;
  return true;
}

template <typename T>
bool failed_with(const os::Outcome<T>& outcome, Cause cause) {
  return !outcome && outcome.error().cause() == cause;
}

// What a repeat must be told too. Nothing, if the ledger may not have been asked.
template <typename Reply>
std::optional<std::string> gist_of(os::Outcome<Reply>& outcome) {
  if (failed_with(outcome, Cause::kUnavailable) || failed_with(outcome, Cause::kDenied))
    return std::nullopt;
  if (!outcome) return outcome.error().what();
  if constexpr (requires { outcome->changed(); }) return outcome->SerializeAsString();
  return "done";
}

}  // namespace

Triager::Triager(Studio& studio, Referee& referee, size_t number)
    : studio_(studio),
      referee_(referee),
      name_(fmt::format("triager{}", number)),
      token_id_(fmt::format("{:016x}", number)),
      process_(studio.universe, name_, protocol::Role::kEngineer, name_ + "#" + token_id_),
      host_(process_.host()),
      tasks_(host_.loop) {}

void Triager::start_release(const MarkId& mark) {
  tasks_.spawn(release(mark, {}, host_.random.below(3) > 0));
}

void Triager::read_now(const MarkId& mark, const os::Address& gateway) {
  referee_.require(process_.run(read(mark, gateway)).version.has_value(),
                   "rule 31: with no fault, {} gives no confirmed answer on mark {}", gateway,
                   mark);
}

void Triager::change_now(const MarkId& mark, os::Duration limit) {
  const auto require_done = [&](const char* what, os::Task<> change) {
    const uint64_t made = changes_made_;
    const os::Time began = studio_.universe.now();
    process_.run(std::move(change));
    const os::Duration time = studio_.universe.now() - began;
    referee_.require((changes_made_ > made || referee_.may_be_purged(mark)) && time <= limit,
                     "rule 25: {} of mark {} {} after {} ms", what, mark,
                     changes_made_ > made ? "was done only" : "failed", time / 1ms);
  };
  require_done("a restore", restore(mark, {}));
  require_done("an edit", edit(mark, process_.run(read(mark, studio_.any_gateway(host_.random)))));
  require_done("a release", release(mark, {}, false));
  require_done("a restore", restore(mark, {}));
}

os::Task<> Triager::work_on(MarkId mark) {
  os::Random& random = host_.random;
  Seen seen;
  if (random.below(3) > 0) {
    seen = co_await read(mark, studio_.any_gateway(random));
    if (!seen.version || random.below(4) == 0) co_return;
    if (random.below(4) == 0) seen.version.reset();
    co_await os::sleep(host_.loop, random.up_to(random.below(2) == 0 ? 5ms : 3000ms));
  }
  const auto any_change = [&] {
    const uint64_t draw = random.below(100);
    if (draw < 58) return edit(mark, seen);
    if (draw < 80) return restore(mark, seen);
    if (draw < 87) return release(mark, seen, draw == 80);
    return draw < 94 ? release_if_fixed(mark, seen) : release_by_age(mark);
  };
  co_await any_change();
}

os::Task<Triager::Seen> Triager::read(MarkId mark, os::Address gateway) {
  Operation read{.began = studio_.universe.now(), .only_reads = true};
  Promise& promise = referee_.promises.at(mark);
  const StepRange least = promise.shown.value_or(promise.windows.front());
  protocol::DescribeMark request;
  request.set_mark(mark.hex());
  auto described = co_await os::attempt(protocol::call(host_, gateway, request, kTimeout));
  referee_.require(described || !gist_of(described), "rule 15: {} said of acknowledged mark {}: {}",
                   gateway, mark, gist_of(described).value_or(""));
  if (!described) {
    log::info("READ FAILED", "mark", mark, "why", described.error().what());
    co_return Seen();
  }
  const protocol::AsOf& as_of = described->as_of();
  referee_.reach(as_of.confirmed() ? "a read was confirmed" : "a read said that it may be old");
  if (!as_of.confirmed() && !as_of.has_stale_ms()) co_return Seen();
  read.began -= std::chrono::milliseconds(as_of.stale_ms());
  const protocol::MarkSummary& summary = described->summary();
  Registers shown(summary.facts().begin(), summary.facts().end());
  if (summary.state() == protocol::MarkSummary::RELEASED)
    shown["state"] = summary.restorable_until_unix_ms() != 0 ? kBinned : kPurged;
  read.apply = [shown](Registers& state) { return state == shown; };
  read.text =
      fmt::format("{}read: {} {}", as_of.confirmed() ? "" : "old ", shown["owner"], shown["state"]);
  if (shown["state"] != kPurged) read.needs["owner"] = shown["owner"];
  if (shown["state"] == kPurged) {
    read.apply = is_purged;
    promise.purged_by = std::min(promise.purged_by, studio_.universe.now());
  } else if (as_of.confirmed() && summary.state() == protocol::MarkSummary::HELD) {
    const StepRange window = format::to_range(summary.window());
    // Its maker may never have heard that it had all its copies.
    const auto was_saved_and_withdrawn = [&](const auto& entry) {
      return entry.second.withdrawn && entry.second.hold.mark().id() == mark.view() &&
             referee_.spread_enough(referee_.ever_held[entry.first], 0);
    };
    referee_.require(window.spanning(least) == window ||
                         std::ranges::any_of(referee_.holds, was_saved_and_withdrawn),
                     "rule 25: the window of mark {} shrank from {} to {}", mark, least, window);
    promise.shown = window.spanning(promise.shown.value_or(window));
  }
  referee_.record(mark, std::move(read));
  if (!as_of.confirmed()) co_return Seen();
  promise.is_binned = shown["state"] == kBinned;
  Seen seen{shown["owner"], host_.random.below(2) == 0 ? summary.version() : as_of.version()};
  co_return seen;
}

template <typename Request>
os::Task<os::Outcome<typename Request::Reply>> Triager::send(Request request, Seen seen,
                                                             Operation& change) {
  request.set_nonce(host_.random());
  if (seen.version) request.set_version(*seen.version);
  if (seen.version) change.text += fmt::format(" as of {}", *seen.version);
  const auto call = [&] {
    return os::attempt(protocol::call(host_, studio_.any_gateway(host_.random), request, kTimeout));
  };
  change.began = studio_.universe.now();
  auto outcome = co_await call();
  for (int tries = 1; tries < 3 && !gist_of(outcome) && host_.random.below(2) == 0; ++tries)
    outcome = co_await call();
  change.answered = gist_of(outcome).has_value();
  // Without a version, it is as old as its arrival.
  change.ended =
      change.answered || seen.version ? studio_.universe.now() : studio_.last_arrival_from(name_);
  if (!change.answered) co_return outcome;
  const Apply is_good = [](Registers& state) { return state["revoked"].empty(); };
  referee_.record(
      "token " + token_id_,
      {.text = "a change", .began = change.began, .apply = is_good, .only_reads = true});
  if (host_.random.below(8) > 0) co_return outcome;

  const auto repeat = [](Triager& self, Request request, std::string first) -> os::Task<> {
    os::Host& host = self.host_;
    co_await os::sleep(host.loop, host.random.up_to(15s));
    auto again = co_await os::attempt(
        protocol::call(host, self.studio_.any_gateway(host.random), request, kTimeout));
    if (gist_of(again)) self.referee_.reach("a repeat was answered");
    self.referee_.require(gist_of(again).value_or(first) == first,
                          "rule 27: a repeat of {} by {} got another answer: {}, after {}",
                          request.GetTypeName(), self.name_, to_hex(gist_of(again).value_or("")),
                          to_hex(first));
  };
  tasks_.spawn(repeat(*this, request, *gist_of(outcome)));
  co_return outcome;
}

// Each edit gives the mark an owner that no other does, so a read shows which edit it saw.
os::Task<> Triager::edit(MarkId mark, Seen seen) {
  const std::string owner = fmt::format("{}-{}", name_, ++edits_);
  const std::string status = host_.random.below(2) == 0 ? "fixed" : "open";
  protocol::EditMark request;
  request.set_mark(mark.hex());
  request.mutable_facts()->insert({{"owner", owner}, {"status", status}});
  if (seen.owner && !seen.version) (*request.mutable_was())["owner"] = *seen.owner;
  Operation edit{
      .text = fmt::format("edit: {} {} if '{}'", owner, status, seen.owner.value_or("any")),
      .kind = "edit",
      .would_undo = {"edit"}};
  const auto outcome = co_await send(request, seen, edit);
  const auto is_as_seen = [was = seen.owner](Registers& state) {
    return !was || state["owner"] == *was;
  };
  if (outcome || !edit.answered) {
    if (seen.owner) edit.needs["owner"] = *seen.owner;
    edit.replaces = {"owner"};
    edit.apply = [is_as_seen, owner, status](Registers& state) {
      if (is_released(state) || !is_as_seen(state)) return false;
      state = {{"owner", owner}, {"status", status}};
      return true;
    };
  } else if (std::string_view(outcome.error().what()).find("the ledger is full") !=
             std::string_view::npos) {
    ++changes_made_;  // Budgets are tiny here.
    co_return referee_.reach("the ledger was full");
  } else {
    referee_.reach("an edit was refused");
    edit = {fmt::format("refused {}: {}", edit.text, outcome.error().what()), edit.began,
            edit.ended, is_released};
    edit.only_reads = true;
    if (!failed_with(outcome, Cause::kNotFound)) {
      if (!seen.version) co_return;  // It may have waited, and been overtaken.
      edit.apply = std::not_fn(is_as_seen);
    }
  }
  if (outcome) referee_.reach("edited");
  if (outcome) ++changes_made_;
  referee_.record(mark, std::move(edit));
}

os::Task<> Triager::release(MarkId mark, Seen seen, bool purge) {
  log::info("RELEASE", "mark", mark, "purge", purge);
  protocol::ReleaseMarks request;
  request.add_marks(mark.hex());
  request.set_purge(purge);
  Promise& promise = referee_.promises.at(mark);
  ++promise.releases_asked;
  promise.purge_asked = promise.purge_asked || purge;
  Operation release{
      .text = purge ? "purge" : "release", .kind = "release", .would_undo = {"edit", "restore"}};
  release.apply = [purge](Registers& state) {
    return put_in_bin(state) && (!purge || is_purged(state));
  };
  auto outcome = co_await send(request, seen, release);
  referee_.require(outcome || !release.answered,
                   "rule 15: the release of acknowledged mark {} was told: {}", mark,
                   gist_of(outcome).value_or(""));
  if (release.answered && (!outcome || outcome->marks().empty())) {
    ++promise.releases_refused;
    co_return;
  }
  if (outcome) referee_.reach("released");
  if (outcome) ++changes_made_;
  if (outcome && purge) promise.purged_by = std::min(promise.purged_by, release.ended);
  referee_.record(mark, std::move(release));
}

os::Task<> Triager::restore(MarkId mark, Seen seen) {
  protocol::RestoreMarks request;
  request.add_marks(mark.hex());
  Operation restore{.text = "restore", .kind = "restore", .would_undo = {"release"}};
  restore.apply = [](Registers& state) { return std::exchange(state["state"], "") != kPurged; };
  auto outcome = co_await send(request, seen, restore);
  referee_.require(outcome || !restore.answered,
                   "rule 15: the restore of acknowledged mark {} was told: {}", mark,
                   gist_of(outcome).value_or(""));
  if (restore.answered && (!outcome || !outcome->changed().empty())) co_return;
  if (outcome && !outcome->purged().empty()) {
    restore = {"restore: purged", restore.began, restore.ended, is_purged};
  } else if (outcome) {
    ++changes_made_;
  }
  referee_.record(mark, std::move(restore));
}

os::Task<> Triager::release_if_fixed(MarkId mark, Seen seen) {
  protocol::MarkFilter filter;
  (*filter.mutable_facts())["status"] = "fixed";
  const bool released = co_await release_matching(mark, seen, filter);
  if (released) referee_.reach("released by status");
}

os::Task<> Triager::release_by_age(MarkId mark) {
  const bool older = host_.random.below(3) > 0;
  const os::Duration age =
      older && host_.random.below(2) == 0 ? 24h : 10s + host_.random.up_to(60s);
  protocol::MarkFilter filter;
  older ? filter.set_older_than_ms(age / 1ms) : filter.set_newer_than_ms(age / 1ms);
  const Promise& promise = referee_.promises.at(mark);
  const os::Duration least_age = studio_.universe.now() - promise.acknowledged;
  const bool released = co_await release_matching(mark, Seen(), filter);
  // One that is in the bin already is called released, whatever the filter.
  if (!released || promise.releases_asked > promise.releases_refused + 1) co_return;
  referee_.reach("released by age");
  const os::Duration most_age = studio_.universe.now() - promise.first_held;
  referee_.require(older ? most_age >= age : least_age <= age,
                   "rule 29: a release of marks {} than {} s took mark {}, of {} s",
                   older ? "older" : "newer", age / 1s, mark, most_age / 1s);
}

os::Task<bool> Triager::release_matching(MarkId mark, Seen seen, protocol::MarkFilter filter) {
  protocol::ReleaseMatching request;
  request.add_marks(mark.hex());
  *request.mutable_filter() = filter;
  const bool by_age = filter.facts().empty();
  Operation release{.text = by_age ? "release by age" : "release if fixed",
                    .kind = "release",
                    .would_undo = {"restore"}};
  release.apply = [by_age](Registers& state) {
    return (by_age || is_released(state) || state["status"] == "fixed") && put_in_bin(state);
  };
  Promise& promise = referee_.promises.at(mark);
  ++promise.releases_asked;
  auto outcome = co_await send(request, seen, release);
  const bool released = outcome && !outcome->released().empty();
  if (released || !release.answered) {
    referee_.record(mark, std::move(release));
  } else {
    ++promise.releases_refused;
  }
  co_return released;
}

}  // namespace tickrec::simulation

#include "simulation/audit.hpp"

#include <algorithm>

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::MarkSummary;

bool has_mark(const Remains& disk, const MarkId& mark) {
  const auto is_of_it = [&](const auto& hold) { return hold.second == mark; };
  return std::ranges::any_of(disk.holds, is_of_it) || std::ranges::any_of(disk.notes, is_of_it);
}

bool covers(const std::vector<StepRange>& ranges, StepRange steps) {
  return std::ranges::any_of(ranges, [&](StepRange range) {
    return range.contains(steps.first) && range.contains(steps.last);
  });
}

}  // namespace

void Audit::check_rooms() {
  for (const Room& room : studio_.rooms) {
    for (const auto& [mark, press] : room.game->unanswered()) {
      referee_.require(false, "the press of mark {} was never answered", mark);
    }
    if (const auto& failure = room.node.process->failure()) {
      referee_.require(false, "an uplink failed: {}", failure->what());
    }
  }
}

void Audit::check_a_press(Room& room, os::Duration refusal_time) {
  const MarkId mark = room.game->press();
  Studio::wake_uplink(room);
  const auto answered = [&] { return !room.game->unanswered().contains(mark); };
  const os::Time pressed = studio_.universe.now();
  studio_.universe.run_until(answered, 10s);
  const os::Duration time = studio_.universe.now() - pressed;
  referee_.require(time <= (referee_.promises.contains(mark) ? 1s : refusal_time),
                   "with no fault, the press of mark {} was {} after {} ms", mark,
                   referee_.promises.contains(mark) ? "saved" : "not saved", time / 1ms);
  std::set<os::Address> with_room;
  for (const auto& [address, options] : studio_.recorder_options) with_room.insert(address);
  bool refused = false;
  for (const auto& [id, seen] : referee_.holds) {
    if (seen.hold.mark().id() != mark.view()) continue;
    for (const os::Address& full : seen.full) with_room.erase(full);
    refused = !referee_.promises.contains(mark);
  }
  referee_.require(!refused || !referee_.spread_enough(with_room),
                   "rule 13: mark {} was refused, though {} did not say that they were full", mark,
                   fmt::join(with_room, ", "));
}

void Audit::check_marks() {
  for (const auto& [address, options] : studio_.recorder_options) {
    disks_[address] = autopsy(studio_.universe.storage(options.machine).durable_copy(), options,
                              [](const HoldId&) { return true; });
  }
  check_copies();
  check_ballast();
  check_releases();
  for (const os::Address& gateway : studio_.gateway_addresses) check_list(gateway);
  check_usage();
  for (const auto& [mark, promise] : std::map(referee_.promises)) {
    check_without_gateways(mark, promise);
    if (promise.is_binned || referee_.may_be_purged(mark)) continue;
    referee_.require(referee_.enrolled.contains(mark) || referee_.ledger_was_full,
                     "rule 25: saved mark {} was never enrolled", mark);
    for (const StepRange steps : promise.windows) {
      const auto outcome = engineer_.rerun_now(mark, steps);
      referee_.require(bool(outcome), "acknowledged mark {} cannot be re-run: {}", mark,
                       outcome ? "" : outcome.error().what());
    }
  }
}

void Audit::check_without_gateways(const MarkId& mark, const Promise& promise) {
  const auto outcome = engineer_.rerun_without_gateways_now(mark);
  const std::string told = outcome ? "it re-runs" : outcome.error().what();
  const bool is_true = !promise.is_binned && promise.purged_by == os::kNever
                           ? bool(outcome)
                           : told.find("was released") != std::string::npos;
  referee_.require(is_true, "rule 17: the recorders say of mark {}: {}", mark, told);
}

std::set<os::Address> Audit::recorders_where(
    const std::function<bool(const Remains&)>& test) const {
  std::set<os::Address> recorders;
  for (const auto& [address, disk] : disks_) {
    if (test(disk)) recorders.insert(address);
  }
  return recorders;
}

// A disk alone would overcount: a restart may bring back a copy that was given up, until a gateway
// tells of its tombstone.
std::set<os::Address> Audit::live_holders(const MarkId& mark) {
  protocol::ListHolds request;
  request.set_mark(mark.bytes());
  auto holders = recorders_where([&](const Remains& disk) { return has_mark(disk, mark); });
  std::erase_if(holders, [&](const os::Address& recorder) {
    auto listed = engineer_.ask_now(recorder, request);
    return listed && listed->holds().empty();
  });
  return holders;
}

// One that is refused is tried again within this time.
bool Audit::repair_had_room() const {
  return referee_.repair_refused < studio_.universe.now() - 20s;
}

// Rule 8 asks for two. Only released marks or a refused repair can excuse the lack of a third, and
// only if every recorder of some zone has lately been too full. Gateways offer such a one nothing.
unsigned Audit::zones_for_repair() const {
  std::set<std::string> with_room;
  for (const auto& [address, options] : studio_.recorder_options) {
    const auto was_full = referee_.was_full.find(address);
    if (was_full == referee_.was_full.end() || was_full->second < studio_.universe.now() - 20s)
      with_room.insert(options.zone);
  }
  const bool has_excuse = !referee_.ballast.empty() || referee_.repair_refused != os::Time::min();
  return !has_excuse || with_room.size() >= studio_.shape.zones ? kCopies : 2;
}

void Audit::check_copies() {
  for (const auto& [id, seen] : referee_.holds) {
    const MarkId mark(seen.hold.mark().id());
    if (!seen.acknowledged || referee_.may_be_purged(mark)) continue;
    const auto holders =
        recorders_where([&id = id](const Remains& disk) { return disk.holds.contains(id); });
    const unsigned in_stores =
        referee_.cold.machines_for(seen.hold, disks_, [](const os::Address&) { return false; });
    referee_.require(!holders.empty() || in_stores > 0, "rule 11: no disk has hold {} of mark {}",
                     id, mark);
    referee_.require(
        !repair_had_room() || referee_.spread_enough(holders, zones_for_repair(), in_stores),
        "rule 8: repair left hold {} of mark {} only on {}", id, mark, fmt::join(holders, ", "));
  }
}

// A released mark may give up copies, but never its last.
void Audit::check_ballast() {
  for (const auto& [id, ever] : referee_.ever_held) {
    const auto seen = referee_.holds.find(id);
    if (seen == referee_.holds.end()) continue;
    const MarkId mark(seen->second.hold.mark().id());
    const auto was_harmed = std::bind_front(&Referee::was_ever_harmed, &referee_);
    if (!referee_.ballast.contains(mark) || referee_.may_be_purged(mark) ||
        std::ranges::any_of(ever, was_harmed))
      continue;
    const size_t left =
        recorders_where([&id = id](const Remains& disk) { return disk.holds.contains(id); }).size();
    if (left < std::min(ever.size(), kCopies)) referee_.reach("a released mark gave up a copy");
    referee_.require(left > 0, "rule 14: released mark {} has no copy left", mark);
  }
}

void Audit::check_releases() {
  for (const auto& [id, promise] : referee_.promises) {
    const MarkId& mark = id;
    if (promise.purged_by > studio_.universe.now() - 5s) continue;
    const std::set<os::Address> holders = live_holders(mark);
    referee_.require(holders.empty(), "rule 12: purged mark {} is still held on {}", mark,
                     fmt::join(holders, ", "));
  }
}

void Audit::check_list(const os::Address& gateway) {
  protocol::SearchMarks search;
  search.set_limit(5'000);
  auto listed = engineer_.ask_now(gateway, search);
  if (!listed) return referee_.require(false, "{} does not list marks", gateway);
  std::set<MarkId> found;
  for (const MarkSummary& summary : listed->marks()) {
    found.emplace(summary.mark().id());
    check_listed(gateway, summary);
  }
  // A mark whose answer never arrived is listed too.
  for (const auto& [id, seen] : referee_.holds) {
    const MarkId mark(seen.hold.mark().id());
    if (seen.hold.purpose() != format::Hold::WINDOW || referee_.may_be_purged(mark) ||
        referee_.ballast.contains(mark) ||
        (referee_.promises.contains(mark) && referee_.promises.at(mark).is_binned))
      continue;
    referee_.require(found.contains(mark) || (!seen.acknowledged && live_holders(mark).empty()),
                     "rule 11: {} does not list mark {}", gateway, mark);
  }
}

void Audit::check_listed(const os::Address& gateway, const MarkSummary& summary) {
  const MarkId mark(summary.mark().id());
  const auto promise = referee_.promises.find(mark);
  if (promise == referee_.promises.end()) return;
  referee_.require(!promise->second.is_binned && promise->second.purged_by == os::kNever,
                   "rule 12: {} lists released mark {}", gateway, mark);
  if (referee_.may_be_purged(mark)) return;
  std::set<os::Address> holders;
  for (const auto& holder : summary.holders()) {
    holders.insert(holder.address());
    referee_.require(
        disks_.contains(holder.address()) && has_mark(disks_.at(holder.address()), mark),
        "rule 10: {} counts a copy of mark {} on {}, which has none", gateway, mark,
        holder.address());
  }
  const unsigned in_stores = referee_.cold.machines_named(summary.cold_stores());
  const auto bears_it_out = [&](const auto& entry) {
    const format::Hold& hold = entry.second.hold;
    return hold.mark().id() == mark.view() && format::is_window(hold.purpose()) &&
           referee_.cold.machines_for(hold, disks_, [](const os::Address&) { return false; }) >=
               in_stores;
  };
  referee_.require(
      in_stores == 0 || !repair_had_room() || std::ranges::any_of(referee_.holds, bears_it_out),
      "rule 51: {} counts a cold store that lacks mark {}", gateway, mark);
  referee_.require(
      !repair_had_room() || referee_.spread_enough(holders, zones_for_repair(), in_stores),
      "{} says that mark {} is only on {}", gateway, mark, fmt::join(holders, ", "));
}

void Audit::check_keepers(const std::set<os::Address>& keepers) {
  const size_t machines = std::min<size_t>(studio_.recorder_machines.size(), 9);
  referee_.require(keepers.size() + 1 >= machines && keepers.size() % 2 == 1 &&
                       referee_.spread_enough(keepers, kCopies),
                   "rule 25: with no fault, the keepers are only {}", fmt::join(keepers, ", "));
}

void Audit::check_usage() {
  const os::Address gateway = engineer_.any_gateway();
  auto status = engineer_.ask_now(gateway, protocol::GetStatus());
  if (!status) return referee_.require(false, "there is no status: {}", status.error().what());
  check_keepers({status->keepers().begin(), status->keepers().end()});
  for (const protocol::RecorderStatus& recorder : status->recorders()) {
    if (!recorder.up()) check_wait(gateway, recorder.recorder());
    const auto& counters = recorder.usage().counters();
    const auto counted = [&](const char* name) {
      return counters.contains(name) && counters.at(name) > 0;
    };
    if (recorder.usage().archive().bytes() > 0) referee_.reach("tombstones were archived");
    if (counted("evicted_bytes")) referee_.reach("evicted");
    if (counted("paged_out_sessions")) referee_.reach("paged out");
    if (counted("paged_in_sessions")) referee_.reach("paged in");
    if (counted("mended_holds")) referee_.reach("a damaged copy was mended");
  }
}

// A gateway cannot tell such a press from a saved mark whose last disk is only unmounted
// (journal/bugs/recorders-left-unasked.md). Nor can a set-up tell a copy of a blank folder from a
// new recorder (journal/admission.md). It may wait for no other, nor after an operator's word.
void Audit::check_wait(const os::Address& gateway, const protocol::RecorderInfo& awaited) {
  auto successor = engineer_.ask_now(awaited.address(), protocol::Ping());
  if (!successor && referee_.blank_clones.contains(awaited.address()) &&
      referee_.admitted_in_set_up.contains(awaited.address())) {
    referee_.reach("a blank copy that had joined the set-up was given up");
  } else if (successor && successor->recorder().id() != awaited.id() &&
             had_the_last_of_a_failed_press(gateway, RecorderId(awaited.id()))) {
    referee_.reach("a failed press's last disk was given up");
  } else {
    return referee_.require(false, "with no fault, a gateway waits for {}", awaited.address());
  }
  sim::Process desk(studio_.universe, "auditor", protocol::Role::kOperator);
  protocol::Drain give_up;
  give_up.set_recorder(to_hex(awaited.id()));
  give_up.set_change(protocol::Drain::LOST);
  const auto given_up = desk.run(os::attempt(protocol::call(desk.host(), gateway, give_up, 10s)));
  studio_.universe.run_for(2s);
  const auto is_awaited = [&](const protocol::RecorderStatus& listed) {
    return listed.recorder().id() == awaited.id();
  };
  for (const os::Address& any : studio_.gateway_addresses) {
    auto status = engineer_.ask_now(any, protocol::GetStatus());
    referee_.require(given_up && status && std::ranges::none_of(status->recorders(), is_awaited),
                     "{} waits for {}, which was given up", any, awaited.address());
  }
}

bool Audit::had_the_last_of_a_failed_press(const os::Address& gateway, const RecorderId& recorder) {
  return std::ranges::any_of(referee_.holds, [&](const auto& entry) {
    const MarkId mark(entry.second.hold.mark().id());
    if (!entry.second.taken_by.contains(recorder) || entry.second.withdrawn ||
        referee_.promises.contains(mark) || referee_.enrolled.contains(mark) ||
        !live_holders(mark).empty())
      return false;
    protocol::DescribeMark question;
    question.set_mark(mark.hex());
    auto described = engineer_.ask_now(gateway, question);
    return described && described->summary().state() == MarkSummary::UNREACHABLE;
  });
}

std::vector<StepRange> Audit::kept_steps(const FakeRoom& room) {
  protocol::SearchSessions search;
  search.set_session(room.start().session.hex());
  search.set_limit(1);
  auto found = engineer_.ask_now(engineer_.any_gateway(), search);
  std::vector<StepRange> kept;
  if (!found || found->sessions().empty()) return kept;
  for (const auto& steps : found->sessions(0).kept()) kept.push_back(format::to_range(steps));
  return kept;
}

void Audit::check_history(bool complete) {
  for (const Room& room : studio_.rooms) {
    const std::vector<StepRange> kept = kept_steps(*room.game);
    if (complete) check_no_gap(*room.game, kept);
    for (const StepRange steps : kept) {
      const auto outcome = engineer_.restore_now(*room.game, steps);
      if (outcome) continue;
      studio_.universe.run_for(2s);  // It may have been evicted since the last inventory.
      referee_.require(!covers(kept_steps(*room.game), steps),
                       "{} of {} are listed, but cannot be restored: {}", steps,
                       room.game->start().session, outcome.error().what());
    }
  }
}

void Audit::check_no_gap(const FakeRoom& room, const std::vector<StepRange>& kept) {
  // The log waits this long to be sent and listed, and after a lost record for a checkpoint.
  constexpr uint64_t kSlackSteps = Studio::kWindowSeconds * FakeRoom::kStepsPerSecond;
  for (Step step; step + kSlackSteps <= room.step(); ++step) {
    if (covers(kept, {step, step}) || !room.flawless({step - kSlackSteps, step})) continue;
    return referee_.require(false, "step {} of {} was logged, but is lost", step,
                            room.start().session);
  }
}

}  // namespace tickrec::simulation

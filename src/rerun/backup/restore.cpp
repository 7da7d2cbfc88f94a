#include "rerun/backup/restore.hpp"

#include <algorithm>
#include <mutex>
#include <set>

#include "protocol/edit_keys.hpp"
#include "protocol/hold_maker.hpp"
#include "protocol/mark_maker.hpp"
#include "rerun/backup/newer_edits.hpp"
#include "rerun/backup/silent_recorders.hpp"
#include "rerun/source/transfer.hpp"

namespace tickrec::rerun {
namespace {

using format::Hold;
using Described = protocol::DescribeMark::Reply;

// How far one mark has come.
struct MarkProgress {
  bool is_released = false;
  bool has_changed = false;
  bool has_window = false;                      // In the cluster.
  std::vector<protocol::RecorderInfo> holders;  // Of its window. At first, those of the layout.
  std::vector<size_t> holds_left;               // Their places in its file.
  std::vector<StepRange> lost_windows;
};

// Where each session's latest window went. Its marks share most of their objects, which each
// further machine would store again. Any thread.
class SessionHolders {
 public:
  std::vector<protocol::RecorderInfo> of(const format::SessionInfo& session) {
    const std::lock_guard lock(mutex_);
    return holders_[session.id()];
  }
  void note(const format::SessionInfo& session, std::vector<protocol::RecorderInfo> holders) {
    const std::lock_guard lock(mutex_);
    holders_[session.id()] = std::move(holders);
  }

 private:
  std::mutex mutex_;
  std::map<Bytes, std::vector<protocol::RecorderInfo>> holders_;
};

// One mark of each session, and then the others.
std::array<std::vector<MarkId>, 2> in_turns(const std::vector<MarkId>& marks,
                                            const BackupFolder& folder) {
  std::array<std::vector<MarkId>, 2> turns;
  std::set<Bytes> sessions;
  for (const MarkId& mark : marks) {
    try {
      const BackedUpMark copy = BackedUpMark::read(folder.file_of(mark));
      turns[sessions.insert(copy.holds.at(0).session().id()).second ? 0 : 1].push_back(mark);
    } catch (const Error&) {
      turns[1].push_back(mark);  // Its job reports that.
    }
  }
  return turns;
}

bool is_surely_unlisted(const Cluster& cluster, const MarkId& mark) {
  using protocol::MarkSummary;
  protocol::SearchMarks search;
  search.mutable_filter()->set_mark(mark.hex());
  for (int state = MarkSummary::State_MIN; state <= MarkSummary::State_MAX; ++state)
    search.mutable_filter()->add_states(static_cast<MarkSummary::State>(state));
  const auto found = cluster.real.run(cluster.gateways.call(search));
  return found.as_of().confirmed() && found.marks().empty();
}

// Empty if the cluster has never had it. A silent recorder may have a copy, but only the ledger can
// have a release or an edit, and one more window does no harm.
Described describe(const Cluster& cluster, const MarkId& mark) {
  try {
    return describe_confirmed(cluster, mark);
  } catch (const Error& error) {
    if (error.cause() == Cause::kNotFound ||
        (error.cause() == Cause::kUnavailable && is_surely_unlisted(cluster, mark)))
      return {};
    throw;
  }
}

// Those that it has whole. A window that was never saved may be from a restore that was cut short.
std::vector<Hold> holds_in(const Cluster& cluster, const Described& described, unsigned copies) {
  if (described.summary().holders().empty()) return {};
  Gaps to_restore;
  const auto recording =
      ClusterRecording::of_mark(cluster, to_hex(described.summary().mark().id()), to_restore);
  recording->find_holds(described, [](const auto& /*hold*/) { return false; }, to_restore);
  std::vector<Hold> holds = recording->holds();
  std::erase_if(holds, [&](const Hold& hold) {
    const bool is_window = format::is_window(hold.purpose());
    const auto known =
        std::ranges::find(described.holds(), hold.id(), &protocol::DescribeMark::Hold::id);
    if (known == described.holds().end()) return is_window;
    return known->holders().empty() ||
           (is_window && !known->saved() && std::cmp_less(known->holders_size(), copies));
  });
  return holds;
}

// A hold that cannot be put back costs the mark nothing else. Its error is thrown at the end.
class Restorer {
 public:
  Restorer(const Cluster& cluster, const MarkId& mark, BackupFolder& folder, unsigned copies,
           MarkProgress& state)
      : cluster_(cluster),
        mark_(mark),
        copy_(BackedUpMark::read(folder.file_of(mark))),
        copies_(copies),
        state_(state),
        sender_(cluster.real.host(), folder.contents().source_of(mark)) {}

  void put_windows_and_edits(SessionHolders& neighbours) {
    const Described described = describe(cluster_, mark_);
    state_.is_released = described.summary().state() == protocol::MarkSummary::RELEASED;
    if (state_.is_released) return;
    const auto& holders = described.summary().holders();
    const format::SessionInfo& session = copy_.holds.at(0).session();
    if (holders.empty()) {
      std::ranges::copy(neighbours.of(session), std::back_inserter(state_.holders));
    } else {
      state_.holders.assign(holders.begin(), holders.end());
    }
    const std::vector<Hold> there = holds_in(cluster_, described, copies_);
    state_.has_window = std::ranges::any_of(there, format::is_window, &Hold::purpose);
    for (size_t place = 0; place < copy_.holds.size(); ++place) {
      const Hold& hold = copy_.holds[place];
      if (std::ranges::any_of(there, std::bind_front(keep_the_same, std::cref(hold)))) continue;
      format::is_window(hold.purpose()) ? try_to_put(hold) : state_.holds_left.push_back(place);
    }
    if (!state_.has_window && failure_) throw Error(*failure_);
    neighbours.note(session, state_.holders);
    put_edits(described);
    give_up_lost_windows(described);
    if (failure_)
      fail(failure_->cause(), "it is restored with its edits, but not all its steps: {}",
           failure_->what());
  }

  void put_the_rest() {
    for (const size_t place : state_.holds_left) try_to_put(copy_.holds.at(place));
    if (failure_) throw Error(*failure_);
  }

 private:
  void try_to_put(const Hold& hold) try {
    // Each would wait for the same silent recorders.
    if (!failure_ || failure_->cause() != Cause::kUnavailable) put(hold);
  } catch (const Error& error) {
    if (error.cause() == Cause::kDenied) throw;
    if (!failure_ || error.cause() == Cause::kUnavailable) failure_ = error;
  }

  void put(const Hold& hold) {
    protocol::HoldOrder order{.hold = hold,
                              .copies = copies_,
                              .candidates = state_.holders,
                              .more = protocol::placed_by(cluster_.gateways, hold.session())};
    order.hold.mutable_session()->set_imported(true);  // A folder can claim to be anything.
    order.hold.mutable_session()->set_recovered(true);
    const auto result = cluster_.real.run(protocol::hold_or_withdraw(sender_, order));
    if (result.answer == protocol::HoldResult::Answer::kObjectsGone)
      fail(Cause::kDamaged, "the backup has lost part of {}", format::window_of(hold));
    result.require_held();
    state_.has_changed = true;
    if (!format::is_window(hold.purpose())) return;
    state_.has_window = true;
    state_.holders = result.holders;
    cluster_.real.run(protocol::note_saved(cluster_.gateways, order.hold, result.holders));
  }

  // Keys that were set at different times are restored by different edits, which keep those times.
  void put_edits(const Described& described) {
    using protocol::EditMark;
    const std::vector<format::Fact> there(described.edits().begin(), described.edits().end());
    std::map<std::string, std::string> before = latest_values(there);
    std::vector<EditMark> requests;
    for (const auto& [key, value] : latest_values(copy_.edits)) {
      // Even a value that the cluster shows already: only its edit says how recent that is.
      if (!is_newer_in_backup(key, copy_.edits, there)) continue;
      const uint64_t nonce = nonce_to_restore(mark_, key, copy_.edits);
      const auto same_time = std::ranges::find(requests, nonce, &EditMark::nonce);
      EditMark& request = same_time != requests.end() ? *same_time : requests.emplace_back();
      request.set_mark(mark_.hex());
      request.set_nonce(nonce);
      (*request.mutable_facts())[key] = value;
      (*request.mutable_was())[key] = before[key];
    }
    // A status can end a duplicate, so the link to its original goes last.
    const auto links = std::ranges::stable_partition(requests, [](const EditMark& request) {
      return !request.facts().contains(protocol::kDuplicateOfKey);
    });
    for (EditMark& request : requests) {
      protocol::GetVersion question;
      question.set_for_marks(true);
      request.set_version(cluster_.real.run(cluster_.gateways.call(question)).as_of().version());
      const EditMark::Reply reply = cluster_.real.run(cluster_.gateways.call(request));
      state_.has_changed = true;
      if (!links.empty() && request.facts().contains("status") &&
          protocol::value_of(reply.summary().facts(), protocol::kDuplicateOfKey).empty())
        (*links.front().mutable_was())[protocol::kDuplicateOfKey] = "";
    }
  }

  // A widening that is newer than the backup would keep the mark incomplete for ever.
  void give_up_lost_windows(const Described& described) {
    std::string ids = protocol::value_of(described.summary().facts(), protocol::kLostHoldsKey);
    for (const protocol::DescribeMark::Hold& hold : described.holds()) {
      const StepRange steps = format::to_range(hold.steps());
      const auto stands_for_it = [&](const Hold& own) {
        return own.id() == hold.id() ||
               (format::is_window(hold.purpose()) && format::is_window(own.purpose()) &&
                format::window_of(own).spanning(steps) == format::window_of(own));
      };
      if (!hold.holders().empty() || std::ranges::any_of(copy_.holds, stands_for_it) ||
          is_given_up(hold, described.summary()))
        continue;
      ids += to_hex(hold.id()) + ' ';
      if (hold.saved()) state_.lost_windows.push_back(steps);
    }
    if (state_.lost_windows.empty() || !SilentRecorders(cluster_).empty())
      return state_.lost_windows.clear();
    protocol::EditMark request;
    request.set_mark(mark_.hex());
    request.set_nonce(cluster_.real.host().random());
    (*request.mutable_facts())[protocol::kLostHoldsKey] = ids;
    cluster_.real.run(cluster_.gateways.call(request));
  }

  const Cluster& cluster_;
  const MarkId mark_;
  const BackedUpMark copy_;
  const unsigned copies_;
  MarkProgress& state_;
  protocol::ObjectSender sender_;
  std::optional<Error> failure_;
};

}  // namespace

// Every window goes first, so that no mark's lead-up takes the room of another's window.
RestoreCounts restore(const std::vector<MarkId>& marks, BackupFolder& folder, const Layout& layout,
                      MarkJobs& jobs) {
  std::map<MarkId, MarkProgress> states;
  for (const MarkId& mark : marks) {
    MarkProgress& state = states[mark];
    if (const auto places = layout.find(mark); places != layout.end())
      state.holders = places->second;
  }
  SessionHolders neighbours;
  for (const std::vector<MarkId>& turn : in_turns(marks, folder)) {
    jobs.run(turn, [&](const Cluster& cluster, const MarkId& mark) {
      Restorer(cluster, mark, folder, jobs.settings.copies, states.at(mark))
          .put_windows_and_edits(neighbours);
    });
  }
  std::vector<MarkId> unfinished;
  for (const auto& [mark, state] : states) {
    if (!state.holds_left.empty() && state.has_window) unfinished.push_back(mark);
  }
  jobs.run(unfinished, [&](const Cluster& cluster, const MarkId& mark) {
    try {
      Restorer(cluster, mark, folder, jobs.settings.copies, states.at(mark)).put_the_rest();
    } catch (const Error& error) {
      fail(error.cause(), "its window is restored, but not all the rest: {}", error.what());
    }
  });
  RestoreCounts counts;
  for (const auto& [mark, state] : states) {
    if (jobs.problems.contains(mark)) continue;
    for (const StepRange steps : state.lost_windows) counts.lost_windows.emplace(mark, steps);
    ++(state.is_released ? counts.released : state.has_changed ? counts.restored : counts.present);
  }
  return counts;
}

}  // namespace tickrec::rerun

#include <nlohmann/json.hpp>
#include <span>

#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "gateway/api/json.hpp"

namespace tickrec::cli {
namespace {

using protocol::ReleaseMarks;
using protocol::ReleaseMatching;
using protocol::RestoreMarks;
using protocol::SearchMarks;
using Names = std::span<const std::string>;

constexpr size_t kMarksInRequest = 2000;
constexpr std::chrono::milliseconds kPurgeMemory = std::chrono::minutes(10);  // A gateway's.

std::string forecast(const ReleaseMarks::Reply& weighed, bool purges) {
  return fmt::format(
      "Releasing {} would free {}{}, counting all copies.{}", count_of(weighed.marks_size()),
      weighed.silent_recorders() > 0 ? "at least " : "", format_size(weighed.freed_bytes()),
      purges ? " It purges them, which cannot be undone." : "");
}

// `what` completes "marks were ...".
template <typename Request>
typename Request::Reply change_in_batches(Context& context, Request request, Names marks,
                                          std::string_view what) {
  typename Request::Reply done;
  for (size_t next = 0; next < marks.size(); next += kMarksInRequest) {
    Context::progress(next > 0 ? fmt::format("{} of {} marks {}", next, marks.size(), what) : "");
    const Names batch = marks.subspan(next, std::min(kMarksInRequest, marks.size() - next));
    request.mutable_marks()->Assign(batch.begin(), batch.end());
    try {
      done.MergeFrom(context.change(request));
    } catch (const Error& error) {
      if (next == 0) throw;
      fail(error.cause(), "up to {} of {} marks were {}; run it again for the rest. Of those: {}",
           next, marks.size(), what, error.what());
    }
  }
  Context::progress("");
  return done;
}

// In one request, since bytes that the marks share are freed only if all of them go.
ReleaseMarks::Reply weigh(Context& context, Names marks) {
  ReleaseMarks request;
  request.mutable_marks()->Add(marks.begin(), marks.end());
  request.set_dry_run(true);
  return context.ask(request);
}

// Whether a mark in the bin was released for one of the filter's states. If no state was asked for
// then, whether it may have one once it is restored.
bool would_be_among(const protocol::MarkSummary& mark, const protocol::MarkFilter& filter,
                    unsigned copies, unsigned silent_recorders) {
  using protocol::MarkSummary;
  const auto is_asked = [&](protocol::MarkSummary::State state) {
    return std::ranges::count(filter.states(), state) > 0;
  };
  if (filter.states().empty() || is_asked(MarkSummary::RELEASED)) return true;
  if (!mark.chosen_states().empty())
    return std::ranges::any_of(filter.states(), [&](uint32_t state) {
      return std::ranges::count(mark.chosen_states(), state) > 0;
    });
  if (is_asked(MarkSummary::HELD) && mark.holders_size() + silent_recorders >= copies) return true;
  if (!mark.holders().empty())
    return std::cmp_less(mark.holders_size(), copies) && is_asked(MarkSummary::SHORT);
  if (silent_recorders > 0 && is_asked(MarkSummary::LOST) != is_asked(MarkSummary::UNREACHABLE)) {
    fail(Cause::kUnavailable,
         "nothing was changed: while recorders are silent, a released mark such as {} may be lost "
         "or only unreachable; give both states, or marks' ids",
         to_hex(mark.mark().id()));
  }
  return is_asked(MarkSummary::LOST);
}

struct Release {
  std::vector<std::string> named;
  MarkChoice choice;
  bool all = false;
  bool dry_run = false;
  bool yes = false;
  bool undo = false;
  bool now = false;
  bool by_date = false;

  void declare(Arguments& arguments) {
    arguments.optional("MARK", named,
                       "Marks' ids; or choose them with the flags of 'tickrec marks'");
    choice.declare(arguments);
    arguments.flag("--all", all, "Every mark");
    arguments.flag("--undo", undo, "Bring them back from the bin");
    arguments.flag("--now", now, "Purge them, in place of keeping them in the bin for a week");
    arguments.flag("--by-date", by_date, "Trust the machines' calendars for marks' ages");
    arguments.flag("--dry-run", dry_run, "Only say how many bytes it would free");
    arguments.flag("--yes", yes, "Do not ask first");
  }

  bool is_bulk() const { return all || !choice.empty(); }

  Exit run(Context& context) const {
    if (is_bulk() == !named.empty())
      fail(Cause::kInvalid, "give either marks' ids, or flags such as --older-than 30d");
    if (undo && (now || dry_run)) fail(Cause::kInvalid, "--undo takes neither --now nor --dry-run");
    look_up_typed_ids(context, named);
    const SearchMarks::Reply found = is_bulk() ? search(context) : SearchMarks::Reply();
    std::vector<std::string> marks = named;
    for (const protocol::MarkSummary& summary : found.marks()) {
      const bool is_binned = summary.restorable_until_unix_ms() != 0;
      if (undo && is_binned &&
          !would_be_among(summary, choice.filter(), context.settings().copies,
                          found.silent_recorders()))
        continue;
      const bool was_just_purged = summary.has_release() && !summary.mark().session().empty();
      if (is_binned ? undo || now : undo ? was_just_purged : !summary.has_release())
        marks.push_back(to_hex(summary.mark().id()));
    }
    if (!undo) return release(context, marks, found);
    const size_t unknown = is_bulk() ? count_unknown_purges(context) : 0;
    const Exit exit = restore(context, marks);
    if (unknown == 0) return exit;
    fmt::print(stderr,
               "Lately purged, and perhaps among those that match: {}. The gateway has started "
               "since, and knows no more of them.\n",
               count_of(unknown));
    return Exit::kRefused;
  }

  // No filter can be tried on these, since only a gateway's memory has a purged mark's fields.
  static size_t count_unknown_purges(Context& context) {
    protocol::MarkFilter filter;
    filter.add_states(protocol::MarkSummary::RELEASED);
    const int64_t since_unix_ms = context.host().loop.unix_ms() - kPurgeMemory.count();
    return std::ranges::count_if(search_marks(context, filter).marks(), [&](const auto& mark) {
      return mark.restorable_until_unix_ms() == 0 && mark.mark().session().empty() &&
             mark.release().unix_ms() > since_unix_ms;
    });
  }

  SearchMarks::Reply search(Context& context) const {
    protocol::MarkFilter filter = choice.filter();
    if (undo) {
      filter.clear_states();
      filter.add_states(protocol::MarkSummary::RELEASED);
    }
    filter.set_sure_of_age(!undo && !by_date &&
                           (filter.older_than_ms() > 0 || filter.newer_than_ms() > 0));
    SearchMarks::Reply found = search_marks(context, filter);
    warn_of_silence(found.silent_recorders());
    if (!dry_run) require_confirmed(found.as_of());
    warn_unless_confirmed(found.as_of());
    if (found.age_in_doubt() > 0) {
      fmt::print(stderr,
                 "Only calendars vouch for the age of {} more. To take those too, add --by-date.\n",
                 count_of(found.age_in_doubt()));
    }
    return found;
  }

  Exit release(Context& context, Names marks, const SearchMarks::Reply& found) const {
    const std::optional<ReleaseMarks::Reply> weighed =
        is_bulk() || dry_run ? std::optional(weigh(context, marks)) : std::nullopt;
    if (weighed && dry_run) {
      context.json() ? Context::print(api::to_json(*weighed, true))
                     : fmt::print("{}\n", forecast(*weighed, now));
      return Exit::kOk;
    }
    if (weighed && !yes && !marks.empty()) confirm(forecast(*weighed, now), "released");
    const ReleaseMatching::Reply done =
        is_bulk() ? release_matching(context, marks, found.as_of().version())
                  : release_named(context);
    print(context, done, weighed);
    return done.unconfirmed().empty() && (is_bulk() || done.changed().empty()) ? Exit::kOk
                                                                               : Exit::kRefused;
  }

  // The ledger takes only those that still match.
  ReleaseMatching::Reply release_matching(Context& context, Names marks, uint64_t version) const {
    ReleaseMatching request;
    *request.mutable_filter() = choice.filter();
    request.set_version(version);
    request.set_purge(now);
    request.set_by_date(by_date);
    return change_in_batches(context, request, marks, "released");
  }

  ReleaseMatching::Reply release_named(Context& context) const {
    ReleaseMarks request;
    request.set_purge(now);
    const ReleaseMarks::Reply reply = change_in_batches(context, request, named, "released");
    ReleaseMatching::Reply done;
    *done.mutable_released() = reply.marks();
    *done.mutable_changed() = reply.changed();
    return done;
  }

  // `weighed` is of all that were chosen.
  void print(const Context& context, const ReleaseMatching::Reply& done,
             const std::optional<ReleaseMarks::Reply>& weighed) const {
    const bool kept_some = !done.changed().empty() || !done.unconfirmed().empty();
    if (context.json()) {
      Json json = api::to_json(done);
      if (weighed) json["freed_bytes"] = kept_some ? Json() : Json(weighed->freed_bytes());
      return Context::print(json);
    }
    fmt::print("Released {}{}{}.\n", count_of(done.released_size()), now ? " for good" : "",
               weighed && !kept_some ? ", which frees " + format_size(weighed->freed_bytes()) : "");
    if (!now && !done.released().empty())
      fmt::print("'tickrec release --undo' brings marks back, until they are purged.\n");
    if (!done.changed().empty()) {
      fmt::print("Kept {} that {}.\n", count_of(done.changed_size()),
                 is_bulk() ? "turned out not to match" : "others kept changing");
    }
    if (!done.unconfirmed().empty()) {
      fmt::print(
          "Kept {} of which silent recorders or absent disks may have copies. Release by id, or "
          "first start the "
          "silent recorders or give them up with 'tickrec drain --lost'.\n",
          count_of(done.unconfirmed_size()));
    }
  }

  static Exit restore(Context& context, Names marks) {
    const RestoreMarks::Reply done = change_in_batches(context, RestoreMarks(), marks, "restored");
    if (context.json()) {
      Context::print(api::to_json(done));
    } else {
      fmt::print("Restored {}.\n", count_of(done.restored_size()));
      for (const Bytes& mark : done.purged())
        fmt::print("Mark {} has been purged, and cannot be restored.\n", to_hex(mark));
      for (const Bytes& mark : done.changed())
        fmt::print("Someone has released mark {} again.\n", to_hex(mark));
    }
    return done.purged().empty() && done.changed().empty() ? Exit::kOk : Exit::kRefused;
  }
};

const Registered<Release> kRelease(Topic::kMarks, "release",
                                   "Let marks go, so that their space can be used again",
                                   "tickrec release --status ignored --older-than 30d --dry-run");

}  // namespace
}  // namespace tickrec::cli

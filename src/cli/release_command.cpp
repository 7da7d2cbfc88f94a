#include <unistd.h>

#include <iostream>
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

constexpr size_t kMarksInRequest = 2000;

std::string count_of(int marks) { return fmt::format("{} mark{}", marks, marks == 1 ? "" : "s"); }

std::string forecast(const ReleaseMarks::Reply& weighed) {
  return fmt::format(
      "Releasing {} would free {}{}, counting all copies.", count_of(weighed.marks_size()),
      weighed.silent_recorders() > 0 ? "at least " : "", format_size(weighed.freed_bytes()));
}

void confirm(const ReleaseMarks::Reply& weighed) {
  if (::isatty(STDIN_FILENO) != 1) {
    fail(Cause::kRefused, "{} Add --yes to do it.", forecast(weighed));
  }
  fmt::print(stderr, "{} It cannot be undone. Go on? [y/N] ", forecast(weighed));
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "y" && answer != "Y" && answer != "yes")
    fail(Cause::kRefused, "nothing was released");
}

using Names = std::span<const std::string>;

// With a filter, the gateway that releases them matches them again.
ReleaseMatching::Reply release(Context& context, Names marks,
                               const std::optional<protocol::MarkFilter>& filter) {
  if (filter) {
    ReleaseMatching request;
    request.mutable_marks()->Add(marks.begin(), marks.end());
    *request.mutable_filter() = *filter;
    request.set_nonce(context.host().random());
    protocol::Gateways::Failures failures;
    ReleaseMatching::Reply reply = context.run(context.gateways().call_in_turn(request, failures));
    if (failures.empty() || reply.released_size() == request.marks_size()) return reply;
    fail(Cause::kUnavailable,
         "{} of {} marks were released. A gateway that failed may have released the others; see "
         "'tickrec marks --state released', then try again. It said: {}",
         reply.released_size(), marks.size(), *failures.begin());
  }
  ReleaseMarks request;
  request.mutable_marks()->Add(marks.begin(), marks.end());
  ReleaseMatching::Reply reply;
  *reply.mutable_released() = context.ask(request).marks();
  return reply;
}

ReleaseMatching::Reply release_in_batches(Context& context, Names marks,
                                          const std::optional<protocol::MarkFilter>& filter) {
  ReleaseMatching::Reply done;
  for (size_t next = 0; next < marks.size(); next += kMarksInRequest) {
    const Names batch = marks.subspan(next, std::min(kMarksInRequest, marks.size() - next));
    try {
      done.MergeFrom(release(context, batch, filter));
    } catch (const Error& error) {
      if (done.released().empty()) throw;
      fail(error.cause(), "{} of {} marks were released; run it again for the rest. Of those: {}",
           done.released_size(), marks.size(), error.what());
    }
    Context::progress(fmt::format("Released {} of {}", done.released_size(), marks.size()));
  }
  Context::progress("");
  return done;
}

// `weighed` is of all that were chosen.
void print(const Context& context, const ReleaseMatching::Reply& done,
           const std::optional<ReleaseMarks::Reply>& weighed) {
  const bool kept_some = !done.changed().empty() || !done.unconfirmed().empty();
  if (context.json()) {
    Json json = api::to_json(done);
    if (weighed) json["freed_bytes"] = kept_some ? Json() : Json(weighed->freed_bytes());
    return Context::print(json);
  }
  fmt::print("Released {}{}.\n", count_of(done.released_size()),
             weighed && !kept_some ? ", which frees " + format_size(weighed->freed_bytes()) : "");
  if (!done.changed().empty())
    fmt::print("Kept {} that turned out not to match.\n", count_of(done.changed_size()));
  if (!done.unconfirmed().empty()) {
    fmt::print(
        "Kept {} of which silent recorders or absent disks may know more. Release by id, or first "
        "start the silent recorders or give them up with 'tickrec drain --lost'.\n",
        count_of(done.unconfirmed_size()));
  }
}

struct Release {
  std::vector<std::string> named;
  MarkChoice choice;
  bool all = false;
  bool dry_run = false;
  bool yes = false;

  void declare(Arguments& arguments) {
    arguments.optional("MARK", named,
                       "Marks' ids; or choose them with the flags of 'tickrec marks'");
    choice.declare(arguments);
    arguments.flag("--all", all, "Every mark");
    arguments.flag("--dry-run", dry_run, "Only say how many bytes it would free");
    arguments.flag("--yes", yes, "Do not ask first");
  }

  Exit run(Context& context) const {
    const bool bulk = all || !choice.empty();
    if (bulk == !named.empty()) {
      fail(Cause::kInvalid, "give either marks' ids, or flags such as --older-than 30d");
    }
    const std::vector<std::string> marks = bulk ? chosen(context) : named;
    const std::optional<ReleaseMarks::Reply> weighed =
        bulk || dry_run ? std::optional(weigh(context, marks)) : std::nullopt;
    if (dry_run) {
      context.json() ? Context::print(api::to_json(*weighed, true))
                     : fmt::print("{}\n", forecast(*weighed));
      return Exit::kOk;
    }
    if (bulk && !yes && !marks.empty()) confirm(*weighed);

    const ReleaseMatching::Reply done =
        release_in_batches(context, marks, bulk ? std::optional(choice.filter()) : std::nullopt);
    print(context, done, weighed);
    return done.unconfirmed().empty() ? Exit::kOk : Exit::kRefused;
  }

  std::vector<std::string> chosen(Context& context) const {
    const protocol::SearchMarks::Reply found = search_marks(context, choice.filter());
    warn_of_silence(found.silent_recorders());
    std::vector<std::string> marks;
    for (const protocol::MarkSummary& summary : found.marks()) {
      if (!summary.has_release()) marks.push_back(to_hex(summary.mark().id()));
    }
    return marks;
  }

  // In one request, since bytes that the marks share are freed only if all of them go.
  static ReleaseMarks::Reply weigh(Context& context, const std::vector<std::string>& marks) {
    ReleaseMarks request;
    request.mutable_marks()->Add(marks.begin(), marks.end());
    request.set_dry_run(true);
    return context.ask(request);
  }
};

const Registered<Release> kRelease(Topic::kMarks, "release",
                                   "Let marks go, so that their space can be used again",
                                   "tickrec release --status fixed --older-than 30d --dry-run");

}  // namespace
}  // namespace tickrec::cli

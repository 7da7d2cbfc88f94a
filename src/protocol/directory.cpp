#include "protocol/directory.hpp"

#include <algorithm>

#include "format/window.hpp"
#include "os/scope.hpp"
#include "protocol/steps_lookup.hpp"

namespace tickrec::protocol {
namespace {

// Only a gateway can tell a mark that was lost from one that never was. It has this long to say so.
constexpr os::Duration kTimeToExplain = std::chrono::seconds(1);
// A ledger that is well has long answered by then.
constexpr os::Duration kTimeToHearLedger = std::chrono::seconds(2);

bool is_session_alone(const std::string& id, bool session, bool mark) {
  if (session && mark)
    fail(Cause::kInvalid, "{} could mean a mark or a session; give more digits", id);
  return session;
}

}  // namespace

template <typename Reply>
os::Task<Reply> Directory::first_of(os::Task<Reply> from_recorders, os::Task<Reply> from_gateways) {
  if (seeds_.empty()) co_return co_await from_gateways;
  unlisted_ = false;
  os::Outcome<Reply> first = co_await os::attempt(std::move(from_recorders));
  const Cause cause = first ? Cause::kInvalid : first.error().cause();
  if (cause == Cause::kInvalid || unlisted_ || gateways_.addresses().empty())
    co_return std::move(*first);

  os::Loop& loop = seeds_.host().loop;
  const bool is_certain = cause == Cause::kNotFound || cause == Cause::kDamaged;
  os::Group<bool, Reply> asking(loop);
  asking.add(true, std::move(from_gateways));
  auto second = co_await asking.next(is_certain ? loop.now() + kTimeToExplain : os::kNever);
  // A gateway that has not heard of a release must not overrule a recorder that has.
  const bool knows_better =
      second &&
      (second->outcome ? !is_certain : second->outcome.error().cause() != Cause::kUnavailable);
  co_return std::move(knows_better ? *second->outcome : *first);
}

struct Directory::Search {
  explicit Search(os::Loop& loop) : began(loop.now()), changed(loop) {}

  os::Time began;
  std::optional<LocateMark::Reply> found;
  std::optional<os::Outcome<LocateMark::Reply>> outcome;
  os::Signal changed;
};

os::Task<> Directory::run(std::shared_ptr<Search> search, LocateMark request) {
  const OnFound on_found = [&search](const LocateMark::Reply& found) {
    search->found = found;
    search->changed.notify();
  };
  search->outcome = co_await os::attempt(locate(std::move(request), on_found));
  search->changed.notify();
}

os::Task<LocateMark::Reply> Directory::find(LocateMark request) {
  const auto search = std::make_shared<Search>(seeds_.host().loop);
  tasks_.spawn(run(search, std::move(request)));
  while (!search->found && !search->outcome) co_await search->changed.wait();
  if (search->outcome) co_return std::move(**search->outcome);
  search->found->set_provisional(true);
  provisional_[search->found->holds(0).mark().id()] = search;
  co_return *search->found;
}

os::Task<LocateMark::Reply> Directory::confirm(LocateMark::Reply found) {
  if (!found.provisional()) co_return found;
  const Bytes& mark = found.holds(0).mark().id();
  if (auto earlier = provisional_.extract(mark)) {
    Search& search = *earlier.mapped();
    // A play may have kept this process from its calls, and then their failure means nothing.
    const bool is_recent = seeds_.host().loop.now() < search.began + kTimeToHearLedger;
    while (is_recent && !search.outcome) co_await search.changed.wait();
    if (is_recent || (search.outcome && *search.outcome && (*search.outcome)->confirmed()))
      co_return std::move(**search.outcome);
  }
  LocateMark request;
  request.set_mark(to_hex(mark));
  co_return co_await locate(std::move(request));
}

os::Task<LocateMark::Reply> Directory::locate(LocateMark request, OnFound on_found) {
  return first_of(ask_recorders(request, std::move(on_found)), gateways_.call(request));
}

os::Task<LocateSteps::Reply> Directory::locate(LocateSteps request) {
  LocateSteps::Reply reply = co_await first_of(ask_recorders(request), gateways_.call(request));
  const std::vector<format::Piece> pieces(reply.pieces().begin(), reply.pieces().end());
  const StepRange steps = format::to_range(request.steps());
  if (format::plan_window(pieces, steps).whole()) co_return reply;
  // The room's reports were evicted with its log. A gateway may remember which steps it logged.
  if (reply.log().from() == UINT64_MAX) {
    DescribeSession question;
    question.set_session(to_hex(reply.session().id()));
    auto described = co_await os::attempt(gateways_.call(question, kTimeToExplain));
    if (described && described->summary().report().has_log())
      *reply.mutable_log() = described->summary().report().log();
  }
  // Only a gateway knows whether a silent recorder has the session.
  if (reply.silent_holders() == 0 && reply.silent_strangers() > 0 &&
      format::is_cut_by_eviction(pieces, steps, reply.session(), reply.log())) {
    auto known = co_await os::attempt(gateways_.call(request, kSurveyInDoubt + kTimeToExplain));
    if (known) co_return std::move(*known);
    reply.set_silent_holders(reply.silent_strangers());
  }
  co_return reply;
}

os::Task<bool> Directory::names_session(std::string id) {
  if (id.empty() || id.size() >= 2 * MarkId::kSize) co_return id.size() > 2 * MarkId::kSize;
  co_return co_await first_of(recorders_name_session(id), gateways_name_session(id));
}

os::Task<Findings> Directory::ask_catalogue(Subject subject) {
  Find request;
  *request.mutable_subject() = std::move(subject);
  Find::Reply reply = co_await gateways_.call(request, kTimeToExplain);
  unlisted_ = reply.findings().matches().empty();
  co_return std::move(*reply.mutable_findings());
}

os::Task<Findings> Directory::find_one(Subject subject) {
  Findings found = co_await seeds_.find(subject, ask_catalogue(subject));
  std::ignore = only_match(found, subject, silent_in(found, seeds_.copies()));
  co_return found;
}

os::Task<LocateMark::Reply> Directory::ask_recorders(LocateMark request, OnFound on_found) {
  Findings found = co_await find_one(subject_of(request.mark(), Subject::MARK));
  os::Task<GetStanding::Reply> standing = seeds_.standing_of(found.matches(0).id());
  co_return co_await look_up_mark(seeds_, std::move(found), std::move(standing), Locating::kCommand,
                                  std::move(on_found));
}

os::Task<LocateSteps::Reply> Directory::ask_recorders(LocateSteps request) {
  Findings found = co_await find_one(subject_of(request.session(), Subject::SESSION));
  co_return co_await look_up_steps(seeds_, std::move(found), request, Locating::kCommand,
                                   &gateways_);
}

os::Task<bool> Directory::recorders_name_session(std::string id) {
  const Subject subject = subject_of(id, Subject::EITHER);
  const Findings found = co_await seeds_.find(subject, ask_catalogue(subject));
  const unsigned silent = silent_in(found, seeds_.copies());
  if (found.matches().empty() && silent > 0) std::ignore = only_match(found, subject, silent);
  const auto is_kept_mark = [](const Match& match) {
    return !is_session(match) && release_of(match) == nullptr;
  };
  co_return is_session_alone(id, std::ranges::any_of(found.matches(), is_session),
                             std::ranges::any_of(found.matches(), is_kept_mark));
}

os::Task<bool> Directory::gateways_name_session(std::string id) {
  SearchSessions sessions;
  sessions.set_session(id);
  if ((co_await gateways_.call(sessions)).total() == 0) co_return false;
  SearchMarks marks;
  marks.mutable_filter()->set_mark(id);
  const SearchMarks::Reply listed = co_await gateways_.call(marks);
  co_return is_session_alone(id, true, listed.total() > 0);
}

}  // namespace tickrec::protocol

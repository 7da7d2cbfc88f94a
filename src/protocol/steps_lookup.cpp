#include "protocol/steps_lookup.hpp"

#include <algorithm>
#include <set>

#include "format/missing_log.hpp"
#include "format/window.hpp"
#include "os/scope.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A recorder lists pieces from memory, so one that takes longer counts as silent.
constexpr os::Duration kAnswerTime = 2s;
// Once all the steps are there, the other recorders have this long to add to them.
constexpr os::Duration kStragglerTime = 15ms;
// The same if every piece is wanted. The caller is told of any that is later, as a dead one is.
constexpr os::Duration kStragglerTimeForEveryPiece = 1s;
// A room sends its log every second, so steps this far past the newest may already have run.
constexpr uint64_t kSecondsInFlight = 5;
constexpr uint64_t kSecondsToReport = 15;
constexpr os::Duration kLongestFlight = 2500ms;
constexpr os::Duration kFlightPoll = 100ms;
// A gateway that is only busy must not cause a survey (rule 39).
constexpr os::Duration kTimeForGateway = 5s;

// What one round of questions to a session's recorders adds up to.
class Listing {
 public:
  explicit Listing(StepRange steps) : steps_(steps) {}

  void add(const os::Address& from, ListPieces::Reply answer) {
    if (answer.session().id().empty()) return;
    *reply.mutable_session() = answer.session();
    answer.mutable_recorder()->set_address(from);
    if (!answer.pieces().empty()) *reply.add_holders() = answer.recorder();
    for (format::Piece& piece : *answer.mutable_pieces()) {
      if (listed_.insert(piece.SerializeAsString()).second) *reply.add_pieces() = std::move(piece);
    }
    if (answer.report().number() > report_.number()) report_ = answer.report();
    newest_ = std::max(newest_, Step(answer.newest_step()));
    streaming_ = streaming_ || answer.streaming();
    ended_ = ended_ || answer.ended();
  }

  bool is_whole() const { return has(steps_); }

  // Whether all that is lacking is before the session's start or after its newest step.
  bool has_all_that_ran() const {
    const Step first = std::max(steps_.first, Step(reply.session().first_step()));
    const Step last = std::min(steps_.last, newest_);
    const bool reaches_end = streaming_ || (ended_ && newest_ + 1 >= Step(report_.log().until()));
    return (reaches_end || last == steps_.last) && first <= last && has({first, last});
  }

  bool may_be_in_flight() const {
    return streaming_ && steps_.last > newest_ &&
           steps_.last - newest_ <= kSecondsInFlight * reply.session().steps_per_second();
  }

  // So whoever took the steps has told the gateways.
  bool are_long_past() const {
    return steps_.last < newest_ &&
           newest_ - steps_.last > kSecondsToReport * reply.session().steps_per_second();
  }

  // A room's first report comes after ten seconds, and its last is evicted with its log.
  format::LogAccount account() const {
    if (report_.has_log()) return report_.log();
    const bool is_new = streaming_ && report_.number() == 0;
    return format::account_from(is_new ? Step(reply.session().first_step()) : Step(UINT64_MAX));
  }

  LocateSteps::Reply reply;
  std::string last_failure;

 private:
  bool has(StepRange steps) const {
    const std::vector<format::Piece> pieces(reply.pieces().begin(), reply.pieces().end());
    return format::plan_window(pieces, steps).whole();
  }

  StepRange steps_;
  std::set<Bytes> listed_;
  format::Report report_;
  Step newest_;
  bool streaming_ = false;
  bool ended_ = false;
};

os::Task<Listing> ask_recorders(os::Host& host, const Match& session, const LocateSteps& request,
                                os::Lane lane) {
  ListPieces question;
  question.set_session(session.id());
  *question.mutable_steps() = request.steps();
  question.set_with_report(true);
  os::Group<os::Address, ListPieces::Reply> calls(host.loop);
  const os::Duration answer_time = request.wait_for_slow() ? kTimeForSlowRecorder : kAnswerTime;
  for (const os::Address& to : session.holders())
    calls.add(to, call(host, to, question, answer_time, lane));

  Listing listing(format::to_range(request.steps()));
  unsigned silent = session.holders_size();
  const os::Duration patience = request.wait_for_slow() ? kTimeForSlowRecorder
                                : request.every_piece() ? kStragglerTimeForEveryPiece
                                                        : kStragglerTime;
  os::Time deadline = os::kNever;
  while (auto finished = co_await calls.next(deadline)) {
    if (!finished->outcome) {
      listing.last_failure = fmt::format(" ({})", finished->outcome.error().what());
      continue;
    }
    --silent;
    listing.add(finished->key, std::move(*finished->outcome));
    if (deadline == os::kNever && listing.is_whole()) deadline = host.loop.now() + patience;
  }
  listing.reply.set_silent_holders(silent);
  *listing.reply.mutable_log() = listing.account();
  co_return listing;
}

// Adds the recorders that have reported the session, and says how many more may have some of it.
// Those of the last seconds are left to the registrars, whose news is that fresh.
os::Task<std::optional<unsigned>> add_reported(Gateways* gateways, Findings& found) {
  if (gateways == nullptr || is_survey(found)) co_return std::nullopt;
  Find question;
  *question.mutable_subject() = subject_of(to_hex(found.matches(0).id()), Subject::SESSION);
  auto known = co_await os::attempt(gateways->call(question, kTimeForGateway));
  if (!known || !known->has_unheard()) co_return std::nullopt;
  Findings reported;
  *reported.mutable_matches() = known->findings().matches();
  merge(found, reported);
  co_return known->unheard();
}

}  // namespace

os::Task<LocateSteps::Reply> look_up_steps(Seeds& seeds, Findings found, LocateSteps request,
                                           Locating caller, Gateways* gateways) {
  const os::Lane lane = lane_of(caller);
  TICKREC_ASSERT(found.matches_size() == 1);
  if (request.steps().first() > request.steps().last())
    fail(Cause::kInvalid, "the first step is after the last");
  os::Host& host = seeds.host();
  const SessionId id(found.matches(0).id());
  // What clients sent has one copy, and nothing shows that it is lacking. So the registrars' word,
  // which may leave any holder out, will not do. A gateway goes by the recorders' own reports.
  std::optional<unsigned> unheard;
  if (request.every_piece()) unheard = co_await add_reported(gateways, found);
  const bool asks_everybody = request.every_piece() && caller == Locating::kCommand && !unheard;
  if (asks_everybody && !is_survey(found)) {
    auto all =
        co_await os::attempt(seeds.survey(subject_of(id.hex(), Subject::SESSION), kSurveyInDoubt));
    all ? merge(found, *all) : found.set_silent(seeds.copies());
  }
  const os::Time deadline = host.loop.now() + kLongestFlight;
  Listing listing = co_await ask_recorders(host, found.matches(0), request, lane);
  while (listing.may_be_in_flight() && host.loop.now() < deadline) {
    co_await os::sleep(host.loop, kFlightPoll);
    listing = co_await ask_recorders(host, found.matches(0), request, lane);
  }
  // A survey names no holder that is silent. A gateway knows which of the silent are holders.
  if (asks_everybody)
    listing.reply.set_silent_holders(listing.reply.silent_holders() + found.silent());
  if (unheard) {
    listing.reply.set_silent_holders(std::max(listing.reply.silent_holders(), *unheard));
    if (listing.reply.has_session() && !listing.may_be_in_flight())
      co_return std::move(listing.reply);
  }
  // Steps that should have come by now may have gone to a recorder that the room has moved to.
  if (listing.is_whole() || (listing.has_all_that_ran() && !listing.may_be_in_flight()))
    co_return std::move(listing.reply);

  int asked = found.matches(0).holders_size();
  // Rule 39: if a holder is slow the answer says so, and a survey would only add to the load.
  if (!request.every_piece() && (listing.are_long_past() || listing.reply.silent_holders() > 0)) {
    unheard = co_await add_reported(gateways, found);
    if (std::exchange(asked, found.matches(0).holders_size()) < found.matches(0).holders_size())
      listing = co_await ask_recorders(host, found.matches(0), request, lane);
    if (unheard && listing.reply.has_session() &&
        (listing.are_long_past() || listing.reply.silent_holders() > 0)) {
      listing.reply.set_silent_holders(std::max(listing.reply.silent_holders(), *unheard));
      co_return std::move(listing.reply);
    }
  }
  auto surveyed =
      co_await os::attempt(seeds.survey(subject_of(id.hex(), Subject::SESSION), kSurveyInDoubt));
  if (surveyed) merge(found, *surveyed);
  if (found.matches(0).holders_size() > asked)
    listing = co_await ask_recorders(host, found.matches(0), request, lane);
  if (!listing.reply.has_session()) {
    fail(Cause::kUnavailable,
         "session {} is unreachable: none of its recorders answers{}; see 'tickrec status'", id,
         listing.last_failure);
  }
  // Steps are stored on `copies` machines, so fewer silent ones hide only what others have evicted.
  const unsigned silent = surveyed ? silent_in(*surveyed, seeds.copies()) : seeds.copies();
  if (caller == Locating::kCommand) listing.reply.set_silent_strangers(silent);
  if (silent >= seeds.copies())
    listing.reply.set_silent_holders(std::max(listing.reply.silent_holders(), silent));
  co_return std::move(listing.reply);
}

}  // namespace tickrec::protocol

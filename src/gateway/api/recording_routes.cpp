#include <algorithm>

#include "base/recent.hpp"
#include "format/drops.hpp"
#include "format/image.hpp"
#include "format/window.hpp"
#include "gateway/api/body.hpp"
#include "gateway/api/routes.hpp"
#include "gateway/api/timeline.hpp"
#include "os/scope.hpp"
#include "protocol/fetcher.hpp"
#include "schedule/roster.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::api {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using format::Piece;
using http::Request;
using Answer = os::Task<http::Response>;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr auto kRerunTime = 30min;
constexpr auto kHangUpPoll = 500ms;
constexpr auto kTimeForDrops = 1s;
// As many as a worker keeps. Each may be 63 MiB.
constexpr size_t kMostBuilds = 4;
constexpr size_t kMostViewed = 1000;
constexpr size_t kTicketBytes = 64;
// What is left of a view's work for a worker that has the mark's objects, or has played it.
constexpr double kWorkOnceFetched = 0.9;
constexpr double kWorkOncePlayed = 0.05;
constexpr uint64_t kLongestTimelineSteps = 108'000;  // An hour, at 30 steps a second.

// Some steps of a session, and where their objects are.
struct LocatedSteps {
  format::MarkInfo mark;
  StepRange steps;
  std::vector<Piece> pieces;
  std::vector<os::Address> holders;
  unsigned silent_recorders = 0;
  Bytes session;
};

os::Task<LocatedSteps> locate_held(Backend backend, Caller caller, std::string mark) {
  LocateMark locate;
  locate.set_mark(mark);
  const LocateMark::Reply located = co_await backend.gateway.ask(caller, locate);
  LocatedSteps recording{located.holds(0).mark(), format::window_of(located.holds(0))};
  recording.session = recording.mark.session();
  for (const format::Hold& hold : located.holds()) {
    if (hold.has_steps()) recording.steps = recording.steps.spanning(format::window_of(hold));
    recording.pieces.insert(recording.pieces.end(), hold.pieces().begin(), hold.pieces().end());
  }
  // A hold starts at a base, so the steps since then are held too. Early in a room, they are all
  // of the lead-up, which then has no hold of its own.
  for (const Piece& piece : recording.pieces) {
    if (piece.kind() == Piece::BASE)
      recording.steps.first = std::min(recording.steps.first, Step(piece.steps().first()));
  }
  for (const RecorderInfo& holder : located.holders())
    recording.holders.push_back(holder.address());
  co_return recording;
}

os::Task<LocatedSteps> locate_kept(Backend backend, Caller caller, std::string session,
                                   StepRange steps) {
  LocatedSteps recording{.steps = steps};
  LocateSteps locate;
  locate.set_session(session);
  *locate.mutable_steps() = format::to_steps(steps);
  locate.set_every_piece(true);
  const LocateSteps::Reply located = co_await backend.gateway.ask(caller, locate);
  recording.session = located.session().id();
  recording.silent_recorders = located.silent_holders();
  recording.pieces.assign(located.pieces().begin(), located.pieces().end());
  for (const RecorderInfo& holder : located.holders())
    recording.holders.push_back(holder.address());
  co_return recording;
}

os::Task<LocatedSteps> locate_mark(Backend backend, const Request& request) {
  return locate_held(backend, request.caller, request.wildcards[0]);
}

os::Task<LocatedSteps> locate_steps(Backend backend, const Request& request) {
  const std::optional<uint64_t> first = request.number("first");
  const std::optional<uint64_t> last = request.number("last");
  if (!first || !last || *first > *last || *last - *first > kLongestTimelineSteps) {
    fail(Cause::kInvalid, "give the steps 'first' and 'last', up to {} apart",
         kLongestTimelineSteps);
  }
  return locate_kept(backend, request.caller, request.wildcards[0], {Step(*first), Step(*last)});
}

struct Reports {
  std::vector<format::Report> fetched;
  bool is_all = false;
};

os::Task<Reports> fetch_reports(Backend backend, const LocatedSteps& recording) {
  std::vector<Wanted> wanted;
  for (const Piece& piece : recording.pieces) {
    if (piece.kind() == Piece::REPORT) want(wanted, piece);
  }
  Reports reports;
  const Fetcher::Take take = [&](const format::Object& object) {
    reports.fetched.push_back(format::parse<format::Report>(object.content(), "a report"));
  };
  Fetcher fetcher(backend.host, recording.holders, {}, recording.session);
  const std::vector<ObjectId> missing = co_await fetcher.fetch(std::move(wanted), take);
  reports.is_all = missing.empty();
  co_return reports;
}

using Locate = os::Task<LocatedSteps> (*)(Backend, const Request&);

template <Locate locate>
Answer get_timeline(Backend backend, Request request) {
  const LocatedSteps recording = co_await locate(backend, request);
  const Reports reports = co_await fetch_reports(backend, recording);
  Json json = timeline(recording.steps, recording.pieces, reports.fetched);
  json["silent_recorders"] = recording.silent_recorders;
  co_return reply(json);
}

// The newest report has all of a session's drops, unless they are many.
std::optional<Json> drops_at_hand(const format::Report& newest, StepRange steps) {
  std::optional<format::LatestDrops> drops = format::latest_drops(newest);
  if (!drops || drops->earlier > 0) return std::nullopt;
  std::erase_if(drops->listed, [&](const format::Drop& drop) {
    return !format::to_range(drop.steps()).overlaps(steps);
  });
  return format::drops_json(drops->listed);
}

os::Task<Json> fetch_drops(Backend backend, os::Task<LocatedSteps> locating, StepRange steps) {
  const LocatedSteps recording = co_await std::move(locating);
  const Reports reports = co_await fetch_reports(backend, recording);
  co_return reports.is_all ? format::drops_json(format::drops_in(reports.fetched, steps)) : Json();
}

os::Task<Json> find_marks_drops(Backend backend, Caller caller, MarkSummary mark) {
  const StepRange window = format::to_range(mark.window());
  DescribeSession describe;
  describe.set_session(to_hex(mark.mark().session()));
  auto session = co_await os::attempt(backend.gateway.ask(caller, describe));
  if (session) {
    if (const auto drops = drops_at_hand(session->summary().report(), window)) co_return *drops;
  }
  const std::string id = to_hex(mark.mark().id());
  co_return co_await fetch_drops(backend, locate_held(backend, caller, id), window);
}

os::Task<Json> null_unless_soon(os::Loop& loop, os::Task<Json> finding) {
  os::Group<bool, Json> work(loop);
  work.add(true, std::move(finding));
  auto finished = co_await work.next(loop.now() + kTimeForDrops);
  co_return finished && finished->outcome ? std::move(*finished->outcome) : Json();
}

Answer fetch_image(Backend backend, std::vector<os::Address> holders, Bytes session, ObjectId id) {
  Fetcher fetcher(backend.host, std::move(holders), {}, std::move(session));
  const std::vector<ObjectId> ids(1, id);
  const format::Object image = (co_await fetcher.fetch_all(ids)).front();
  http::Response response{200, format::image_type(image.content()).media_type, image.content()};
  response.headers["Cache-Control"] = "private, max-age=600";
  co_return response;
}

Answer get_thumbnail(Backend backend, Request request) {
  const LocatedSteps recording = co_await locate_mark(backend, request);
  const Piece* best = thumbnail_of(recording.mark, recording.pieces);
  if (best == nullptr) fail(Cause::kNotFound, "this mark has no screenshot");
  const ObjectId image(best->objects(1));
  co_return co_await fetch_image(backend, recording.holders, recording.session, image);
}

// A session's recorders include the holders of its marks.
Answer get_image(Backend backend, Request request) {
  const ObjectId image = ObjectId::parse(request.wildcards[1]);
  DescribeSession describe;
  describe.set_session(request.wildcards[0]);
  const DescribeSession::Reply described = co_await backend.gateway.ask(request.caller, describe);
  std::vector<os::Address> holders;
  for (const RecorderInfo& holder : described.summary().recorders())
    holders.push_back(holder.address());
  co_return co_await fetch_image(backend, std::move(holders), described.summary().session().id(),
                                 image);
}

// A worker takes what is empty for absent, and would report on the recorded build with no check.
void require_nothing_empty(const Request& request) {
  if (request.method == "POST" && request.body.empty())
    fail(Cause::kInvalid, "the patched build is empty; use GET for the recorded one");
  for (const auto& [name, value] : request.query) {
    // No path is the whole world, and nothing to ignore is the strictest comparison.
    if (value.empty() && name != "path" && name != "ignore")
      fail(Cause::kInvalid, "'{}' is empty; give it a value, or leave it out", name);
  }
}

// What all the page's re-runs share.
struct Reruns {
  explicit Reruns(os::Host& host) : scheduler(host) {}
  schedule::Scheduler scheduler;
  Recent<const Bytes> builds{kMostBuilds};   // By their ids, for a worker that lacks one.
  Recent<os::Address> players{kMostViewed};  // Who last played each mark with each build.
  std::map<std::string, std::weak_ptr<const Bytes>>
      news;  // Of those that are awaited, by key_of().
};
using Answered = schedule::Scheduler::Answer;

// A ticket is its token's own.
std::string key_of(const Request& request, std::string_view ticket) {
  limits::check_bytes("the ticket", ticket.size(), kTicketBytes);
  return fmt::format("{} {}", request.caller.token_id, ticket);
}

// For as long as the result lives, the request's ticket gives what it holds.
std::shared_ptr<Bytes> post_news(Reruns& reruns, const Request& request) {
  auto news = std::make_shared<Bytes>("{}");
  std::erase_if(reruns.news, [](const auto& entry) { return entry.second.expired(); });
  if (const std::string ticket = request.text("ticket"); !ticket.empty())
    reruns.news[key_of(request, ticket)] = news;
  return news;
}

// It may overtake the request that it asks about, so an unknown ticket is no error.
Answer get_progress(std::shared_ptr<Reruns> reruns, Request request) {
  const auto found = reruns->news.find(key_of(request, request.wildcards[0]));
  const auto news = found != reruns->news.end() ? found->second.lock() : nullptr;
  http::Response response{200, "application/json", news ? *news : "{}"};
  co_return response;
}

schedule::WorkerChoice choice_for(const Backend& backend, BytesView mark,
                                  const os::Address& player) {
  const gateway::Workers& workers = backend.gateway.workers();
  schedule::WorkerChoice choice{.timeout = kRerunTime};
  choice.favourite = workers.is_up(player) ? player : workers.verifier_of(mark);
  choice.favourites_work = workers.is_up(player) ? kWorkOncePlayed : kWorkOnceFetched;
  choice.workers = [&workers, &host = backend.host, favourite = choice.favourite] {
    std::vector<WorkerLoad> all = workers.list();
    const auto others = std::ranges::partition(
        all, [&](const WorkerLoad& any) { return any.address() == favourite; });
    const auto some = schedule::most_promising({others.begin(), others.end()},
                                               schedule::kUsuallyListed, host.random);
    all.erase(std::ranges::copy(some, others.begin()).out, all.end());
    return all;
  };
  return choice;
}

// A worker drops a query that nobody asks about any more.
os::Task<Answered> while_wanted(Backend backend, const Request& request,
                                os::Task<Answered> asking) {
  os::Loop& loop = backend.host.loop;
  os::Group<bool, Answered> work(loop);
  work.add(true, std::move(asking));
  while (!request.has_hung_up()) {
    auto finished = co_await work.next(loop.now() + kHangUpPoll);
    backend.gateway.require_good(request.caller);
    if (finished) co_return std::move(*finished->outcome);
  }
  fail(Cause::kUnavailable, "the caller has closed its connection");
}

Answer refuse_view(Request request) {
  fail(Cause::kInvalid,
       "there is no view '{}'; there are report, inspect, history, blame and frames",
       printable(request.wildcards[1]));
  co_return {};
}

Answer ask_worker(Backend backend, std::shared_ptr<Reruns> reruns, std::string view,
                  Request request) {
  require_nothing_empty(request);
  DescribeMark describe;
  describe.set_mark(request.wildcards[0]);
  const DescribeMark::Reply described = co_await backend.gateway.ask(request.caller, describe);
  const MarkSummary& summary = described.summary();
  const Bytes& mark = summary.mark().id();
  Query query;
  query.set_mark(to_hex(mark));
  query.set_mark_state(summary.window().SerializeAsString() +
                       summary.release().SerializeAsString());
  query.set_view(view);
  query.mutable_params()->insert(request.query.begin(), request.query.end());
  query.mutable_params()->erase("ticket");  // Equal requests still share one play.
  query.set_body(std::move(request.body));

  const gateway::Workers& workers = backend.gateway.workers();
  if (!workers.any_expected())
    fail(Cause::kUnavailable, "no worker is up; start one with 'tickrec worker'");
  const std::string build =
      query.body().empty() ? request.text("build") : format::object_id(query.body()).hex();
  // These two are played anew each time. The other views come from what was played before.
  auto player = std::make_shared<os::Address>();
  if (view != "report" && view != "blame")
    player = reruns->players.find_or_keep(mark + build, player);
  const schedule::WorkerChoice choice = choice_for(backend, mark, *player);
  const std::shared_ptr<const Bytes> sent_earlier = reruns->builds.find(build);
  const auto on_news = [news = post_news(*reruns, request)](const Bytes& told) { *news = told; };
  const auto ask = [&] {
    return os::attempt(
        while_wanted(backend, request, reruns->scheduler.ask(query, choice, on_news)));
  };
  auto answer = co_await ask();
  if (answer && !query.body().empty()) {
    reruns->builds.find_or_keep(build,
                                std::make_shared<const Bytes>(std::move(*query.mutable_body())));
  } else if (!answer && answer.error().cause() == Cause::kNotFound && sent_earlier &&
             query.body().empty()) {
    query.set_body(*sent_earlier);
    answer = co_await ask();
  }
  *player = answer->worker.address();
  http::Response response{200, answer->reply.content_type(),
                          std::move(*answer->reply.mutable_body())};
  co_return response;
}

}  // namespace

os::Task<Json> drops_of(Backend backend, Caller caller, MarkSummary mark) {
  if (mark.has_release()) co_return Json();
  co_return co_await null_unless_soon(backend.host.loop, find_marks_drops(backend, caller, mark));
}

os::Task<Json> drops_of(Backend backend, Caller caller, SessionSummary session) {
  const StepRange all{Step(0), format::kLastPossibleStep};
  if (const auto drops = drops_at_hand(session.report(), all)) co_return *drops;
  const std::string id = to_hex(session.session().id());
  co_return co_await null_unless_soon(
      backend.host.loop, fetch_drops(backend, locate_kept(backend, caller, id, all), all));
}

void add_recording_routes(http::Site& site, const Backend& backend) {
  const auto add = [&](const std::string& path, auto answer,
                       const std::vector<std::string>& parameters = {}) {
    site.add({"GET", "/api/v1/" + path, kReaders, std::bind_front(answer, backend), parameters});
  };
  add("marks/*/timeline", get_timeline<locate_mark>);
  add("marks/*/thumbnail", get_thumbnail);
  add("sessions/*/timeline", get_timeline<locate_steps>, {"first", "last"});
  add("sessions/*/images/*", get_image);

  const auto reruns = std::make_shared<Reruns>(backend.host);
  const auto add_view = [&](const std::string& view, std::vector<std::string> parameters) {
    parameters.insert(parameters.end(),
                      {"from", "to", "build", "ignore", "afresh", "whole", "early", "start"});
    const std::string path = "/api/v1/marks/*/rerun/" + view;
    const auto rerun = std::bind_front(ask_worker, backend, reruns, view);
    site.add({"GET", path, kReaders, rerun, parameters});
    // The body is a patched build, which must fit in one message to the worker.
    site.add(
        {"POST", path, protocol::kPeople, rerun, parameters, limits::kMessageBytes - limits::kMiB});
  };
  add_view("report", {"check", "quick", "ticket"});
  add_view("inspect", {"step", "path", "limit"});
  add_view("history", {"path"});
  add_view("blame", {"step", "path"});
  add_view("frames", {"step", "count", "every"});
  site.add({"GET", "/api/v1/progress/*", kReaders, std::bind_front(get_progress, reruns)});
  for (const char* method : {"GET", "POST"})
    site.add({method, "/api/v1/marks/*/rerun/*", kReaders, refuse_view});
}

}  // namespace tickrec::api

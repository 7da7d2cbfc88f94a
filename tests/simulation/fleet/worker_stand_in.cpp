#include "simulation/fleet/worker_stand_in.hpp"

#include "schedule/scheduler.hpp"
#include "simulation/fleet/command.hpp"

namespace tickrec::simulation::fleet {
namespace {

os::Task<> open(Command& job, const protocol::Verify& order) {
  protocol::LocateMark::Reply located = order.located();
  if (located.holds().empty()) located = co_await job.locate(MarkId(order.unproved().mark()));
  co_await job.fetch(std::move(located));
}

os::Task<> fetch_for_a_play(sim::Universe& universe, os::Loop& loop,
                            const protocol::Settings& settings, const protocol::Query& query) {
  Command job(universe, settings.machine, settings, protocol::Role::kEngineer);
  auto located = format::parse<protocol::LocateMark::Reply>(query.body(), "the mark");
  const os::Outcome<> fetched = co_await os::attempt(job.fetch(std::move(located)));
  co_await os::yield(loop);  // Out of the job's own loop.
  if (!fetched) throw Error(fetched.error());
}

}  // namespace

WorkerStandIn::WorkerStandIn(sim::Universe& universe, sim::Process& process,
                             protocol::Settings settings, double spare_cores)
    : universe_(universe),
      host_(process.host()),
      settings_(std::move(settings)),
      spare_cores_(spare_cores),
      player_(universe, host_.loop, settings_.machine),
      gateways_(host_, settings_.gateways),
      core_(host_, process.gatekeeper(), gateways_, settings_, 1, *this) {
  player_.spare_cores = spare_cores;
}

os::Signal::Wait WorkerStandIn::spend(os::Duration work) {
  return os::sleep(host_.loop, std::chrono::duration_cast<os::Duration>(work / spare_cores_));
}

os::Task<protocol::Query::Reply> WorkerStandIn::play(const protocol::Query& query,
                                                     schedule::Play& play) {
  co_await fetch_for_a_play(universe_, host_.loop, settings_, query);
  co_return co_await player_.play(query, play);
}

os::Task<protocol::Verify::Reply> WorkerStandIn::verify(const protocol::Verify& order) {
  protocol::Verify::Reply reply;
  if (order.has_sample()) co_return reply;
  {
    Command job(universe_, settings_.machine, settings_, protocol::Role::kServer);
    const os::Outcome<> opened = co_await os::attempt(open(job, order));
    co_await spend(opened ? schedule::kUsualWork : os::Duration());  // Out of the job's own loop.
    if (!opened) throw Error(opened.error());
  }
  ++verified_;
  reply.mutable_proof()->set_mark(order.unproved().mark());
  (*reply.mutable_proof()->mutable_facts())["proof"] = "verified";
  co_return reply;
}

}  // namespace tickrec::simulation::fleet

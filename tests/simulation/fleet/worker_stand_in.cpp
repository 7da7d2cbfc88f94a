#include "simulation/fleet/worker_stand_in.hpp"

#include "protocol/heartbeat.hpp"
#include "protocol/worker.pb.h"
#include "simulation/fleet/command.hpp"

namespace tickrec::simulation::fleet {
namespace {

using namespace std::chrono_literals;

// The reference room's 30 s window, on the part of a core that rooms leave.
constexpr os::Duration kPlayTime = 5s;
constexpr os::Duration kEnlistTimeout = 5s;
constexpr size_t kMostReportedDrops = 64;

os::Task<> open(Command& job, MarkId mark) {
  protocol::LocateMark::Reply located = co_await job.locate(mark);
  protocol::DescribeMark question;
  question.set_mark(mark.hex());
  co_await job.gateways.call(question);
  co_await job.fetch(std::move(located));
}

}  // namespace

WorkerStandIn::WorkerStandIn(sim::Universe& universe, sim::Process& process,
                             protocol::Settings settings)
    : universe_(universe),
      host_(process.host()),
      settings_(std::move(settings)),
      gateways_(host_, settings_.gateways),
      offered_(host_.loop),
      hungry_(host_.loop),
      server_(host_, process.gatekeeper(), settings_.listen),
      gossip_(host_, settings_.recorders,
              {[this] { return load(); }, [](const protocol::Enlist::Reply&) {}}),
      tasks_(host_.loop) {
  server_.on<protocol::Probe>(protocol::kReaders,
                              [this](const protocol::Caller&, const protocol::Probe&) {
                                protocol::Probe::Reply reply;
                                *reply.mutable_load() = load();
                                return reply;
                              });
  for (const os::Address& gateway : settings_.gateways) tasks_.spawn(stay_enlisted(gateway));
  tasks_.spawn(verify_waiting_marks());
}

protocol::WorkerLoad WorkerStandIn::load() const {
  protocol::WorkerLoad load;
  load.set_address(settings_.listen);
  load.set_machine(settings_.machine);
  load.set_slots(1);
  return load;
}

os::Task<> WorkerStandIn::stay_enlisted(os::Address gateway) {
  for (protocol::Enlist enlist;;) {
    enlist.set_address(settings_.listen);
    enlist.set_slots(1);
    *enlist.mutable_load() = load();
    enlist.set_wanted(marks_.empty() ? 1 : 0);
    enlist.clear_dropped();
    for (const MarkId& mark : dropped_) enlist.add_dropped(mark.bytes());
    auto reply = co_await os::attempt(protocol::call(host_, gateway, enlist, kEnlistTimeout));
    if (reply) {
      for (const Bytes& mark : reply->unproved()) {
        std::erase(dropped_, MarkId(mark));
        if (std::ranges::count(marks_, MarkId(mark)) == 0) marks_.emplace_back(mark);
      }
      for (const auto& sample : reply->samples()) enlist.add_sampled(sample.session().build());
      offered_.notify();
    }
    const os::Duration pause = reply ? protocol::heartbeat_of(*reply) : protocol::kHeartbeat;
    co_await hungry_.wait_for(pause);
  }
}

os::Task<> WorkerStandIn::verify_waiting_marks() {
  for (;;) {
    while (marks_.empty()) co_await offered_.wait();
    const MarkId mark = marks_.front();
    marks_.pop_front();
    const os::Outcome<> verified = co_await os::attempt(verify(mark));
    if (!verified) {
      if (dropped_.size() == kMostReportedDrops) dropped_.pop_front();
      dropped_.push_back(mark);
    }
    if (marks_.empty()) hungry_.notify();
  }
}

os::Task<> WorkerStandIn::verify(MarkId mark) {
  {
    Command job(universe_, settings_.machine, settings_, protocol::Role::kServer);
    const os::Outcome<> opened = co_await os::attempt(open(job, mark));
    co_await os::sleep(host_.loop, opened ? kPlayTime : 0s);  // Out of the job's own loop.
    if (!opened) throw Error(opened.error());
  }
  protocol::EditMark edit;
  edit.set_mark(mark.hex());
  edit.set_nonce(host_.random());
  (*edit.mutable_facts())["proof"] = "verified";
  co_await gateways_.call(edit);
}

}  // namespace tickrec::simulation::fleet

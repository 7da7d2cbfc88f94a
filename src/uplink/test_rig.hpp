#pragma once

#include <gmock/gmock.h>

#include <map>

#include "base/log.hpp"
#include "format/log.hpp"
#include "format/report.pb.h"
#include "format/window.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/rpc.hpp"
#include "recorder/recorder.hpp"
#include "sim/universe.hpp"
#include "simulation/fake_room.hpp"
#include "simulation/overheard_lists.hpp"
#include "uplink/uplink.hpp"

namespace tickrec::uplink {

// A fake room, the real uplink and real recorders, in simulated time and with no gateway.
class TestRig {
 public:
  static constexpr uint32_t kStepsPerSecond = 10;

  explicit TestRig(uint64_t seed = 1, size_t checkpoint_bytes = 10'000,
                   simulation::FakeRoom::Recipe recipe = {})
      : universe(seed),
        room(universe.scheduler, protocol::new_session_id("room", universe.random()), "map",
             {.steps_per_second = kStepsPerSecond,
              .checkpoint_bytes = checkpoint_bytes,
              .steps_by_itself = false,
              .recipe = recipe}) {
    log::set_level(log::Level::kOff);
    universe.wires.on_reply = std::bind_front(&TestRig::overhear, this);
    options.machine = "room";
    room.on_answer = [this](const shared_memory::Press& press,
                            const shared_memory::Answer& answer) { answers[press.mark] = answer; };
  }

  // ---- Processes ----

  void start_all(int count = 5) {
    for (int i = 0; i < count; ++i) {
      options.recorders.push_back(fmt::format("r{}:1", i));
      start_recorder(options.recorders.back());
    }
    start_uplink();
  }

  void start_recorder(const os::Address& address) {
    recorders.erase(address);
    sim::Process& process =
        recorders.try_emplace(address, universe, machine_of(address)).first->second;
    recorder::RecorderOptions own = recorder_options;
    own.listen = address;
    own.machine = machine_of(address);
    if (const auto& sites = universe.wires.sites; !sites.empty())
      own.zone = sites.contains(own.machine) ? sites.at(own.machine) : "home";
    process.start<recorder::Recorder>(process.host(), own, process.gatekeeper());
  }

  void wipe_recorder(const os::Address& address) {
    recorders.erase(address);
    universe.storage(machine_of(address)) = {};
    start_recorder(address);
  }

  // Kills the one that is running, if any.
  void start_uplink() {
    process_.reset();
    process_.emplace(universe, "room", protocol::Role::kRoom);
    os::Host& host = process_->host();
    const auto spool = host.disk.open("spool", os::Disk::IfMissing::kCreate);
    const auto& feed =
        process_->start<std::shared_ptr<shared_memory::RoomFeed>>(room.open_feed(host.loop));
    uplink = &process_->start<Uplink>(host, options, *feed, spool, simulation::FakeRoom::build);
  }

  void kill_uplink() { process_.reset(); }
  sim::Process& uplink_process() { return process_.value(); }

  static std::string machine_of(const os::Address& address) {
    return address.substr(0, address.find(':'));
  }

  // ---- Play ----

  void play(os::Duration time) {
    const os::Duration step_time = os::Duration(std::chrono::seconds(1)) / kStepsPerSecond;
    for (; time >= step_time; time -= step_time) {
      room.advance();
      universe.run_for(step_time);
    }
    ASSERT_FALSE(process_->failure()) << process_->failure()->what();
  }

  MarkId press(uint32_t lead_s = 0) { return press_at(room.step(), lead_s); }
  MarkId press_at(Step step, uint32_t lead_s = 0) {
    const MarkId mark = room.press(step, lead_s * kStepsPerSecond);
    uplink->poll();
    return mark;
  }

  // Simulated time passes, but the room does not step. Throws if no answer comes.
  shared_memory::Answer answer_to(const MarkId& mark,
                                  os::Duration limit = std::chrono::seconds(1)) {
    universe.run_until([&] { return answers.contains(mark); }, limit);
    return answers.at(mark);
  }

  bool end(shared_memory::RoomState::Phase phase = shared_memory::RoomState::Phase::kExited,
           int signal = 0) {
    room.end(phase, signal);
    uplink->poll();
    return process_->run(uplink->finished());
  }

  // ---- What the recorders have ----

  struct Held {
    format::Hold hold;
    std::set<os::Address> by;
  };
  // Those that some recorder said it held, and that were not withdrawn.
  std::vector<Held> holds(format::Hold::Purpose purpose) const {
    std::vector<Held> found;
    for (const auto& [id, held] : held_) {
      if (held.hold.purpose() == purpose && !withdrawn.contains(id)) found.push_back(held);
    }
    return found;
  }

  std::vector<format::Piece> pieces_on(const std::vector<os::Address>& addresses) {
    protocol::ListPieces request;
    request.set_session(room.start().session.bytes());
    *request.mutable_steps() = format::to_steps({Step(0), room.step()});
    std::vector<format::Piece> pieces;
    for (const os::Address& to : addresses) {
      if (!recorders.contains(to)) continue;
      auto reply =
          auditor_.run(os::attempt(protocol::call(auditor_.host(), to, request, kPatience)));
      if (reply) pieces.insert(pieces.end(), reply->pieces().begin(), reply->pieces().end());
    }
    return pieces;
  }

  std::vector<format::Object> fetch(const format::Piece& piece, std::vector<os::Address> from) {
    protocol::Fetcher fetcher(auditor_.host(), std::move(from));
    const std::vector<ObjectId> ids(piece.objects().begin(), piece.objects().end());
    return auditor_.run(fetcher.fetch_all(ids));
  }

  // `from` has all that a re-run of `steps` needs, and its log is the room's own.
  void expect_rerun(const std::vector<format::Piece>& pieces, StepRange steps,
                    const std::vector<os::Address>& from) {
    const format::WindowPlan plan = format::plan_window(pieces, steps);
    ASSERT_TRUE(plan.whole()) << plan.shortfall;
    fetch(plan.build.value(), from);
    fetch(plan.checkpoint(), from);
    format::LogReader reader(Step(plan.log.front().steps().first()));
    for (const format::Piece& run : plan.log) {
      for (const StepRecord& record : reader.read(fetch(run, from).at(0).content()))
        ASSERT_EQ(record, room.record(record.step));
    }
  }

  // Rule 8: each of three holders has, for one hold, all that the answer promised.
  void expect_saved(const MarkId& mark) {
    const shared_memory::Answer& answer = answers.at(mark);
    ASSERT_NE(answer.outcome, shared_memory::Answer::Outcome::kRefused) << answer.text;
    ASSERT_GE(std::set(answer.holders.begin(), answer.holders.end()).size(), 3);
    std::vector<Held> windows = holds(format::Hold::WINDOW);
    std::erase_if(windows, [&](const Held& held) { return held.hold.mark().id() != mark.view(); });
    ASSERT_EQ(windows.size(), 1);
    EXPECT_EQ(format::to_range(windows[0].hold.steps()), answer.steps);
    EXPECT_THAT(windows[0].by, testing::IsSupersetOf(answer.holders));
    expect_held(windows[0]);
  }

  void expect_held(const Held& held) {
    EXPECT_GE(held.by.size(), 3);
    const std::vector<format::Piece> pieces(held.hold.pieces().begin(), held.hold.pieces().end());
    for (const os::Address& holder : held.by) {
      if (recorders.contains(holder))
        expect_rerun(pieces, format::to_range(held.hold.steps()), {holder});
    }
  }

  void expect_whole_session() {
    expect_rerun(pieces_on(options.recorders), {Step(0), room.step()}, options.recorders);
  }

  // By number.
  std::map<uint64_t, format::Report> reports() {
    std::map<uint64_t, format::Report> found;
    for (const format::Piece& piece : pieces_on(options.recorders)) {
      if (piece.kind() != format::Piece::REPORT) continue;
      const auto report = format::parse<format::Report>(
          fetch(piece, options.recorders).at(0).content(), "a report");
      found[report.number()] = report;
    }
    return found;
  }

  uint64_t spool_bytes() {
    return universe.storage("room").names.at("spool")->cached.pages.size() *
           sim::Content::kPageBytes;
  }

  sim::Universe universe;
  simulation::FakeRoom room;
  UplinkOptions options;
  recorder::RecorderOptions recorder_options{.data = "data", .budget_bytes = 200'000'000};
  std::map<os::Address, sim::Process> recorders;
  Uplink* uplink = nullptr;
  std::map<MarkId, shared_memory::Answer> answers;
  std::set<Bytes> withdrawn;  // Hold ids.

 private:
  static constexpr os::Duration kPatience = std::chrono::seconds(5);

  void overhear(const sim::Wires::Request& request, const Bytes& reply) {
    ByteReader in(request.payload);
    const BytesView name = in.sized();
    if (name == protocol::Append().GetTypeName()) {
      const auto append = format::parse<protocol::Append>(in.rest(), "a request");
      for (const format::Tombstone& tombstone : append.tombstones())
        withdrawn.insert(tombstone.hold());
    }
    if (name != protocol::Keep().GetTypeName() || reply.at(0) != 0) return;
    const auto kept = format::parse<protocol::Keep::Reply>(reply.substr(1), "a reply");
    if (kept.answer() != protocol::Keep::Reply::HELD) return;
    const format::Hold hold = lists_.hold_in(format::parse<protocol::Keep>(in.rest(), "a request"));
    held_[hold.id()].hold = hold;
    held_[hold.id()].by.insert(request.to);
  }

  simulation::OverheardLists lists_;
  std::map<Bytes, Held> held_;
  std::optional<sim::Process> process_;
  sim::Process auditor_{universe, "auditor", protocol::Role::kEngineer};
};

}  // namespace tickrec::uplink

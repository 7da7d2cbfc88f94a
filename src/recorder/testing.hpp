#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <optional>

#include "base/log.hpp"
#include "base/mark_id.hpp"
#include "ledger/state.pb.h"
#include "os/scope.hpp"
#include "protocol/object_sender.hpp"
#include "protocol/rpc.hpp"
#include "recorder/fake_gateway.hpp"
#include "recorder/recorder.hpp"
#include "sim/universe.hpp"

// What the recorder's tests share: recorders on simulated machines, and rooms that make pieces of
// random bytes.
namespace tickrec::recorder::testing {

using namespace std::chrono_literals;
using format::Piece;
using protocol::Keep;

constexpr uint64_t kMB = 1'000'000;
constexpr uint64_t kSecond = 30;  // In steps.

// A machine with a recorder, which is stopped to begin with.
class Machine {
 public:
  Machine(sim::Universe& universe, const std::string& name, uint64_t budget_bytes)
      : options{.listen = name + ":7410",
                .machine = name,
                .gateways = {kGatewayAddress},
                .seeds = {"m0:7410"},
                .data = "/data",
                .budget_bytes = budget_bytes},
        storage(universe.storage(name)),
        universe_(universe),
        name_(name) {}

  void start() {
    process_.emplace(universe_, name_);
    recorder_ = &process_->start<Recorder>(process_->host(), options, process_->gatekeeper());
    ASSERT_TRUE(universe_.run_until([&] { return recorder_->ready(); }, 1min));
  }
  void crash() {
    if (process_ && process_->failure()) ADD_FAILURE() << process_->failure()->what();
    process_.reset();
  }
  void restart() {
    crash();
    start();
  }
  void lose_power() {
    crash();
    storage.lose_power(universe_.random());
    start();
  }

  int rot(BytesView bytes) { return storage.rot(bytes); }

  bool is_up() const { return process_.has_value(); }
  sim::Process& process() { return process_.value(); }
  const os::Address& address() const { return options.listen; }
  const protocol::RecorderInfo& info() const { return recorder_->info(); }
  protocol::Usage usage() const { return recorder_->usage(); }
  uint64_t counter(const std::string& name) const { return (*usage().mutable_counters())[name]; }

  RecorderOptions options;
  sim::Storage& storage;

 private:
  sim::Universe& universe_;
  std::string name_;
  std::optional<sim::Process> process_;
  Recorder* recorder_ = nullptr;
};

// A session's pieces so far, as its uplink would have them.
struct Room {
  format::SessionInfo info;
  std::vector<Piece> pieces;
  uint64_t next_step = 0;
};

class World {
 public:
  explicit World(uint64_t seed = 1)
      : universe(seed),
        gateway(universe, "gateway"),
        client(universe, "client"),
        object_sender(client.host(), [this](std::vector<ObjectId> ids) { return source(ids); }) {
    log::set_level(log::Level::kOff);
  }
  ~World() {
    for (Machine& machine : machines_) machine.crash();
  }

  Machine& add_stopped_machine(uint64_t budget_bytes = 10 * kMB) {
    return machines_.emplace_back(universe, fmt::format("m{}", machines_.size()), budget_bytes);
  }
  std::deque<Machine>& machines() { return machines_; }
  Machine& add_machine(uint64_t budget_bytes = 10 * kMB, const std::string& zone = "") {
    Machine& machine = add_stopped_machine(budget_bytes);
    machine.options.zone = zone;
    machine.start();
    return machine;
  }
  FakeGateway::View& view_of(const Machine& machine) {
    return gateway.views[machine.options.machine];
  }

  template <typename Request>
  typename Request::Reply ask(const Machine& machine, const Request& request) {
    return client.run(protocol::call(client.host(), machine.address(), request, 1min));
  }
  // The cause of the error that a call fails with; nothing if it succeeds.
  template <typename Request>
  std::optional<Cause> refusal(const Machine& machine, const Request& request,
                               sim::Process* caller = nullptr) {
    sim::Process& from = caller != nullptr ? *caller : client;
    const auto outcome =
        from.run(os::attempt(protocol::call(from.host(), machine.address(), request, 1min)));
    return outcome ? std::nullopt : std::optional(outcome.error().cause());
  }

  Piece piece(Piece::Kind kind, uint64_t first, uint64_t last, size_t bytes, int objects = 1) {
    std::vector<format::Object> made;
    for (int i = 0; i < objects; ++i) {
      made.emplace_back(client.host().random.bytes(bytes / objects));
      contents[made.back().id()] = made.back().content();
    }
    return format::pack(kind, {Step(first), Step(last)}, std::move(made)).piece;
  }
  const Bytes& content_of(const Piece& piece, int object = 0) {
    return contents.at(ObjectId(piece.objects(object)));
  }

  Room new_room(const std::string& writer = "client") {
    Room room;
    room.info.set_id(protocol::new_session_id(writer, client.host().random).bytes());
    room.info.set_steps_per_second(kSecond);
    room.info.set_config("config");
    room.pieces.push_back(piece(Piece::BUILD, 0, 0, 2000));
    return room;
  }
  // A base and the `seconds` of log that follow it. Returns them with the build.
  std::vector<Piece> play(Room& room, uint64_t seconds, size_t base_bytes = 40'000) {
    std::vector<Piece> made{room.pieces.front(),
                            piece(Piece::BASE, room.next_step, room.next_step, base_bytes, 4)};
    for (const uint64_t end = room.next_step + seconds * kSecond; room.next_step < end;) {
      const uint64_t first = std::exchange(room.next_step, room.next_step + 10 * kSecond);
      made.push_back(piece(Piece::LOG, first, room.next_step - 1, 3000));
    }
    room.pieces.insert(room.pieces.end(), made.begin() + 1, made.end());
    return made;
  }

  static protocol::Store store_of(const Room& room, const std::vector<Piece>& pieces) {
    protocol::Store request;
    *request.mutable_session() = room.info;
    request.mutable_pieces()->Add(pieces.begin(), pieces.end());
    return request;
  }
  void store(const Machine& machine, const Room& room, const std::vector<Piece>& pieces,
             bool ended = false) {
    note_owner(room, pieces);
    protocol::Store request = store_of(room, pieces);
    request.set_ended(ended);
    EXPECT_EQ(client.run(object_sender.deliver(machine.address(), request)).missing_size(), 0);
  }
  // Streams ended sessions until `bytes` have been written.
  void flood(const Machine& machine, uint64_t bytes) {
    for (uint64_t sent = 0; sent < bytes; sent += 50'000) {
      Room room = new_room();
      store(machine, room, play(room, 30), true);
    }
  }

  Keep keep_of(const Room& room, const std::vector<Piece>& pieces) {
    note_owner(room, pieces);
    Keep request;
    format::Hold& hold = *request.mutable_hold();
    hold.set_id(client.host().random.id<HoldId>().bytes());
    const Bytes salt = client.host().random.bytes(8);
    hold.mutable_mark()->set_id(derive_mark_id(SessionId(room.info.id()), salt).bytes());
    hold.mutable_mark()->set_salt(salt);
    hold.mutable_mark()->set_session(room.info.id());
    *hold.mutable_session() = room.info;
    hold.mutable_pieces()->Add(pieces.begin(), pieces.end());
    return request;
  }
  // A hold of a new session that no recorder has.
  Keep new_keep(size_t base_bytes = 40'000) {
    Room room = new_room();
    return keep_of(room, play(room, 10, base_bytes));
  }
  Keep::Reply::Answer keep(const Machine& machine, const Keep& request) {
    return client.run(object_sender.deliver(machine.address(), request)).answer();
  }
  Keep held_on(const Machine& machine, size_t base_bytes = 40'000) {
    Keep request = new_keep(base_bytes);
    EXPECT_EQ(keep(machine, request), Keep::Reply::HELD);
    return request;
  }

  static protocol::Append release_of(const Keep& request) {
    protocol::Append release;
    release.set_purged(true);
    release.add_tombstones()->set_mark(request.hold().mark().id());
    return release;
  }

  void set_drain(const Machine& machine, ledger::MemberRow::State state) {
    ledger::MemberRow row;
    *row.mutable_recorder() = machine.info();
    row.set_joined(true);
    row.set_state(state);
    protocol::CatchUp news;
    news.set_entry(INT64_MAX);
    news.set_own_row(row.SerializeAsString());
    ask(machine, news);
  }

  // Whether a fetch gives every byte of these pieces.
  template <typename Pieces>
  bool serves(const Machine& machine, const Pieces& pieces) {
    protocol::Fetch request;
    for (const Piece& piece : pieces) request.mutable_ids()->MergeFrom(piece.objects());
    if (!request.ids().empty()) request.set_session(owners_[*request.ids().rbegin()]);
    const protocol::Fetch::Reply reply = ask(machine, request);
    for (int i = 0; i < request.ids_size(); ++i) {
      if (reply.objects(i) != contents.at(ObjectId(request.ids(i)))) return false;
    }
    return true;
  }
  bool serves(const Machine& machine, const Piece& piece) {
    return serves(machine, std::vector{piece});
  }
  protocol::ListHolds::Reply holds_on(const Machine& machine, const Keep& request) {
    protocol::ListHolds question;
    question.set_mark(request.hold().mark().id());
    EXPECT_TRUE(eventually([&] { return !refusal(machine, question); }));
    return ask(machine, question);
  }
  // Whether it lists the hold as complete, and serves all of it.
  bool has(const Machine& machine, const Keep& request) {
    const protocol::ListHolds::Reply listed = holds_on(machine, request);
    const auto is_it = [&](const format::Hold& hold) {
      return hold.SerializeAsString() == request.hold().SerializeAsString();
    };
    return std::ranges::any_of(listed.holds(), is_it) && serves(machine, request.hold().pieces());
  }
  std::vector<Piece> pieces_on(const Machine& machine, const Bytes& session, uint64_t first = 0,
                               uint64_t last = UINT64_MAX) {
    protocol::ListPieces question;
    question.set_session(session);
    *question.mutable_steps() = format::to_steps({Step(first), Step(last)});
    const protocol::ListPieces::Reply reply = ask(machine, question);
    return {reply.pieces().begin(), reply.pieces().end()};
  }
  // The steps that the gateway has been told can be restored.
  std::vector<StepRange> kept_on(const Machine& machine, const Room& room) {
    universe.run_for(2s);
    std::vector<StepRange> kept;
    const auto& sessions = view_of(machine).sessions;
    if (!sessions.contains(room.info.id())) return kept;
    for (const auto& steps : sessions.at(room.info.id()).kept()) {
      kept.push_back(format::to_range(steps));
    }
    return kept;
  }

  // `condition` may make calls.
  bool eventually(const std::function<bool()>& condition, os::Duration limit = 2min) {
    for (const os::Time deadline = universe.now() + limit; !condition(); universe.run_for(100ms)) {
      if (universe.now() > deadline) return false;
    }
    return true;
  }

  sim::Universe universe;
  FakeGateway gateway;
  sim::Process client;
  std::map<ObjectId, Bytes> contents;  // What the sender can send.
  protocol::ObjectSender object_sender;

  os::Task<std::vector<Bytes>> source(std::vector<ObjectId> ids) {
    std::vector<Bytes> found;
    found.reserve(ids.size());
    for (const ObjectId& id : ids) found.push_back(contents.contains(id) ? contents[id] : "");
    co_return found;
  }

 private:
  void note_owner(const Room& room, const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) {
      for (const Bytes& object : piece.objects()) owners_[object] = room.info.id();
    }
  }

  std::map<Bytes, Bytes> owners_;  // The last session to name each object.
  std::deque<Machine> machines_;
};

// A world with one recorder, whose budget is 10 MB and whose share is 5 MB.
struct OneRecorder : ::testing::Test, World {
  Machine& machine = add_machine();
};

inline StepRange seconds(uint64_t from, uint64_t to) {
  return {Step(from * kSecond), Step(to * kSecond - 1)};
}

}  // namespace tickrec::recorder::testing

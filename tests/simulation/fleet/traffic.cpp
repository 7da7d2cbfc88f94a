#include "simulation/fleet/traffic.hpp"

#include "gateway/fake_inventories.hpp"

namespace tickrec::simulation::fleet {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kMaps = 40;
constexpr size_t kCopies = 3;
constexpr os::Duration kTimeToKeep = 10s;

}  // namespace

double Times::quantile(double part) const {
  if (seconds_.empty()) return 0;
  std::vector<double> sorted = seconds_;
  std::ranges::sort(sorted);
  return sorted[std::min<size_t>(static_cast<size_t>(part * size()), size() - 1)];
}

Traffic::Traffic(Fleet& fleet)
    : fleet_(fleet),
      universe_(fleet.universe),
      desk_(universe_, "desk", protocol::Role::kOperator),
      tasks_(desk_.host().loop) {
  universe_.wires.on_request = std::bind_front(&Traffic::note_request, this);
}

void Traffic::open_rooms(unsigned count) {
  for (; count > 0; --count) {
    openings_.push_back(
        universe_.scheduler.after(universe_.random().up_to(1s), [this] { open_room(); }));
  }
}

void Traffic::open_room() {
  const std::string& machine = fleet_.any_machine().name;
  const SessionId session = protocol::new_session_id(machine, universe_.random());
  Room& room = rooms_.emplace_back();
  room.game = std::make_unique<FakeRoom>(universe_.scheduler, session,
                                         fmt::format("map{}", universe_.random().below(kMaps)));
  room.game->on_answer = std::bind_front(&Traffic::hear_answer, this);
  room.node.machine = machine;
  room.node.process = std::make_unique<sim::Process>(universe_, machine, protocol::Role::kRoom);
  sim::Process& process = *room.node.process;
  os::Host& host = process.host();
  using Feed = std::shared_ptr<shared_memory::RoomFeed>;
  const Feed& feed = process.start<Feed>(room.game->open_feed(host.loop));
  const uplink::UplinkOptions options{.gateways = fleet_.settings().gateways,
                                      .recorders = fleet_.settings().recorders,
                                      .machine = machine,
                                      .cache = "/cache",
                                      .window_s = 10,
                                      .spool_slots = 1 << 12};
  const auto spool = host.disk.open("/spool/" + session.hex(), os::Disk::IfMissing::kCreate);
  room.uplink = &process.start<uplink::Uplink>(host, options, *feed, spool, FakeRoom::build);
}

void Traffic::add_backlog(unsigned marks, os::Duration time) {
  for (unsigned mark = 0; mark < marks; ++mark) tasks_.spawn(save_old_mark(time * mark / marks));
}

os::Task<> Traffic::save_old_mark(os::Duration delay) {
  os::Host& host = desk_.host();
  co_await os::sleep(host.loop, delay);
  protocol::Keep keep;
  format::Hold& hold = *keep.mutable_hold() =
      gateway::testing::fake_hold(host.random, gateway::testing::fake_session(host.random));
  keep.add_objects(host.random.bytes(100));
  *hold.add_pieces() =
      format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
  std::set<os::Address> holders;
  while (holders.size() < kCopies) holders.insert(fleet_.any_machine().recorder());
  os::Group<os::Address, protocol::Keep::Reply> calls(host.loop);
  for (const os::Address& holder : holders)
    calls.add(holder, protocol::call(host, holder, keep, kTimeToKeep));
  while (auto finished = co_await calls.next()) {
    if (!finished->outcome || finished->outcome->answer() != protocol::Keep::Reply::HELD) co_return;
  }
  saved_[MarkId(hold.mark().id())] = {universe_.now(), {holders.begin(), holders.end()}};
}

void Traffic::run(os::Duration time, unsigned presses, Seen& seen, os::Duration search_period) {
  std::vector<os::Timer> events;
  for (; presses > 0; --presses) {
    events.push_back(
        universe_.scheduler.after(universe_.random().up_to(time), [&] { press(seen); }));
  }
  for (os::Duration moment = search_period / 2; moment < time; moment += search_period) {
    events.push_back(universe_.scheduler.after(
        moment, [&] { start_command([&](Command& command) { return search(command, seen); }); }));
  }
  universe_.run_for(time);
}

// Only in a room that can reach recorders.
void Traffic::press(Seen& seen) {
  if (rooms_.empty()) return;
  Room& room = rooms_[universe_.random().below(rooms_.size())];
  if (fleet_.machine_at(room.node.machine + ":1").is_away) return;
  presses_[room.game->press()] = {universe_.now(), &seen, seen.acknowledgements.begin(),
                                  seen.reruns.begin()};
  Studio::wake_uplink(room);
}

void Traffic::hear_answer(const shared_memory::Press& press, const shared_memory::Answer& answer) {
  const Press pressed = presses_.extract(press.mark).mapped();
  if (answer.outcome == shared_memory::Answer::Outcome::kRefused) return;
  pressed.seen->acknowledgements.end(pressed.acknowledgement, universe_.now() - pressed.time);
  newest_saved_ = &(saved_[press.mark] = {universe_.now(), answer.holders});
  start_command([this, mark = press.mark, pressed](Command& command) {
    return rerun(command, mark, pressed);
  });
}

void Traffic::start_command(const Work& work) { tasks_.spawn(run_command(work)); }

os::Task<> Traffic::run_command(Work work) {
  Command command(universe_, "desk", fleet_.settings(), protocol::Role::kEngineer);
  co_await os::attempt(work(command));
  co_await os::yield(desk_.host().loop);  // Out of the command's own loop, which ends with it.
}

os::Task<> Traffic::rerun(Command& command, MarkId mark, Press press) {
  const os::Time start = universe_.now();
  const size_t look_up = press.seen->look_ups.begin();
  os::Group<bool, schedule::WorkerChoice> finding(command.host.loop);
  finding.add(true,
              command.find_workers(fleet_.settings(), command.directory.share_first_contacts()));
  protocol::LocateMark::Reply located = co_await command.locate(mark);
  if (located.confirmed()) press.seen->look_ups.end(look_up, universe_.now() - start);
  auto found = co_await finding.next();
  co_await command.play(std::move(located), std::move(*found.value().outcome));
  press.seen->reruns.end(press.rerun, universe_.now() - press.time);
}

os::Task<> Traffic::search(Command& command, Seen& seen) {
  const os::Time start = universe_.now();
  const size_t request = seen.searches.begin();
  protocol::AsOf as_of;
  if (request % 2 == 0) {
    as_of = (co_await command.gateways.call(protocol::SearchMarks())).as_of();
  } else {
    as_of = (co_await command.gateways.call(protocol::GetStatus())).as_of();
  }
  if (as_of.confirmed()) seen.searches.end(request, universe_.now() - start);
}

void Traffic::note_request(const sim::Wires::Request& request) {
  if (!request.token.starts_with("room/")) return;
  const auto store = protocol::request_in<protocol::Store>(request.payload);
  if (store && std::ranges::count(store->pieces(), format::Piece::LOG, &format::Piece::kind) > 0)
    logs_sent_to_[store->session().id()].insert(request.to);
}

unsigned Traffic::needless_moves() const {
  const auto was_harmed = [this](const os::Address& address) {
    return fleet_.machine_at(address).was_harmed;
  };
  unsigned moves = 0;
  for (const Room& room : rooms_) {
    const auto used = logs_sent_to_.find(room.game->start().session.bytes());
    if (used == logs_sent_to_.end() || was_harmed(room.node.machine + ":1")) continue;
    const size_t healthy = used->second.size() - std::ranges::count_if(used->second, was_harmed);
    moves += std::max(healthy, kCopies) - kCopies;
  }
  return moves;
}

}  // namespace tickrec::simulation::fleet

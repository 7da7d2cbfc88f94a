#include "sdk/server/host.hpp"

#include <thread>

#include "base/log.hpp"
#include "base/text.hpp"
#include "game/io/server_calls.hpp"
#include "game/io/thread_pacer.hpp"
#include "sdk/server/asset_files.hpp"
#include "sdk/server/named_modules.hpp"
#include "sdk/server/watchers.hpp"

namespace tickrec::server {
namespace {

using namespace std::chrono_literals;

// A server that is further behind gives that time up.
constexpr auto kMostCatchingUp = 250ms;
// Only a server that is behind waits for a hash, and only after a heavy step.
constexpr uint32_t kHashPatienceMs = 1000;
constexpr auto kUplinkPatience = 10s;
constexpr size_t kMostRefusalsLogged = 100;

const wire::Ports& recorded_ports() {
  const ingame::WorldHeader& world = ingame::world_header();
  const auto* const ports = reinterpret_cast<const wire::Ports*>(world.root);
  if (world.root < game::kWorldAddress || world.root + sizeof *ports > world.heap_end ||
      ports->version != wire::kVersion || ports->steps_per_second == 0) {
    fail(Cause::kInvalid, "the game is not a server that this version of `tickrec record` runs");
  }
  return *ports;
}

BytesView messages_so_far() { return {ingame::exchange().output, ingame::exchange().output_bytes}; }

std::string sentence_for(const tickrec_answer& answer) {
  if (answer.outcome == TICKREC_REFUSED) return fmt::format("Not saved: {}.", answer.text);
  const bool can_rerun = std::string_view(answer.reason) != "cannot_rerun";
  return fmt::format("{} as {} ({}).", can_rerun ? "Saved" : "Only kept", answer.mark, answer.text);
}

Bytes answer_for(uint32_t player, std::string_view text) {
  log::info("F8", "player", player, "answer", text);
  return Bytes(wire::bytes_of(player)).append(text);
}

}  // namespace

Host::Host(const HostOptions& options) : watched_client_(options.watched_client) {
  // A port that the step has closed must be free before it is asked for again.
  game::set_socket_owner([this](BytesView request) {
    deliver(messages_so_far());
    return network_.answer(wire::take<wire::SocketRequest>(request));
  });
  game::set_module_judge(std::bind_front(&NamedModules::is_copy, NamedModules(options.room.game)));
  tickrec_room_options room = options.room;
  Bytes config = options.config.pack();
  if (const auto resume = room::Resume::from_environment(room)) {
    config.assign(static_cast<const char*>(resume->options().config),
                  resume->options().config_size);
  } else {  // A take-over's assets may be a patch's, and its files are the recorded room's.
    game::set_asset_judge(std::bind_front(&AssetFiles::has_other_bytes, AssetFiles()));
  }
  room.steps_per_second = wire::Config::unpack(config).steps_per_second;
  room.config = config.data();
  room.config_size = config.size();
  room_ = std::make_unique<tickrec_room>(room);
  period_ = capture::Duration(1s) / recorded_ports().steps_per_second;
  game::ThreadPacer::of_process().configure(period_, [this] { send_replies(); });
}

Host::~Host() {
  game::set_socket_owner(nullptr);
  game::set_module_judge(nullptr);
  game::set_asset_judge(nullptr);
  game::ThreadPacer::of_process().configure(period_, nullptr);
}

int Host::run() {
  due_ = capture::Clock::now();
  if (room_->replay() != nullptr) return replay(), 0;
  if (std::getenv(room::kResumeVariable) != nullptr) {
    network_.take_over(recorded_ports());
    room_->add({.kind = static_cast<uint16_t>(wire::Event::kNewHost)});
    is_new_host_ = true;
  }
  for (;;) {
    deliver(messages_so_far());
    for (const auto& [player, texts] : std::exchange(presses_, {})) mark(player, texts);
    if (exit_code_) break;
    await_next_step();
    play_step();
  }
  finish();
  return *exit_code_;
}

void Host::play_step() {
  unanswered_since_ = capture::Clock::now();
  const capture::Duration work_before = capture::thread_cpu_time();
  StepInput input([this](const Action& action) { room_->add(action); });
  terminal_.receive(input);
  take_answers(input);
  if (!std::exchange(is_new_host_, false)) network_.receive(input);
  delivered_bytes_ = 0;
  room_->step();
  send_replies();
  costs_.step_work.add(capture::thread_cpu_time() - work_before);
  costs_.played += period_;
  if (capture::Clock::now() > due_ + period_) ++costs_.late_steps;
}

void Host::send_replies() {
  deliver(messages_so_far());
  if (const auto since = std::exchange(unanswered_since_, std::nullopt))
    costs_.reply_wait.add(capture::Clock::now() - *since);
}

void Host::replay() {
  Watchers watchers(recorded_ports(), watched_client_);
  const auto is_stopped = [&] {
    StepInput dropped([](const Action&) {});
    terminal_.receive(dropped);
    return terminal_.stop_requests() > 0;
  };
  log::info("waiting for a client to watch");
  while (!watchers.admit() && !is_stopped()) await_next_step();
  while (room_->replay()->steps_left() > 0 && !is_stopped()) {
    room_->step();
    for (const game::Message& message : game::unpack_messages(messages_so_far()))
      watchers.send(message.client, message.data);
    await_next_step();
    watchers.admit();
  }
  watchers.close();
  if (watchers.is_any_behind()) log::info("waiting for clients to take the server's last bytes");
  while (watchers.is_any_behind() && !is_stopped()) {
    std::this_thread::sleep_for(1ms);
    watchers.admit();
  }
}

void Host::await_next_step() {
  due_ = std::max(due_ + period_, capture::Clock::now() - kMostCatchingUp);
  std::this_thread::sleep_until(due_);
  tickrec_room_await_hash(room_.get(), kHashPatienceMs);
}

void Host::take_answers(StepInput& input) {
  for (tickrec_answer answer; tickrec_room_next_answer(room_.get(), &answer);) {
    answers_.push_back(answer_for(pressers_[answer.number], sentence_for(answer)));
    pressers_.erase(answer.number);
  }
  for (; !answers_.empty() && input.has_room(); answers_.pop_front())
    input.add(wire::Event::kAnswer, 0, answers_.front());
}

void Host::deliver(BytesView messages) {
  const size_t before = std::exchange(delivered_bytes_, messages.size());
  for (const game::Message& message : game::unpack_messages(messages.substr(before)))
    message.client == 0 ? carry_out(message.data) : network_.send(message.client, message.data);
}

void Host::carry_out(BytesView order) {
  using enum wire::Order::Kind;
  const auto head = wire::take<wire::Order>(order);
  if (head.kind == kMark) {
    presses_.emplace_back(head.number, order);
  } else if (head.kind == kExit) {
    exit_code_ = head.number;
  } else if (head.kind == kRefusal) {
    if (refusals_.size() < kMostRefusalsLogged && refusals_.emplace(order).second)
      log::warning("a recorded server cannot do this, so the call failed", "call", order);
  } else if (head.number == 0) {
    terminal_.set_paused(head.kind == kPause);
  } else {
    network_.carry_out(head, order);
  }
}

void Host::mark(uint32_t player, BytesView texts) {
  const std::string tester(texts.substr(0, texts.find('\0')));
  const std::string note(texts.substr(std::min(texts.size(), tester.size() + 1)));
  const tickrec_press press{.number = ++press_count_,
                            .step = room_->step_number().number(),
                            .note = note.c_str(),
                            .tester = tester.c_str()};
  if (tickrec_room_mark(room_.get(), &press)) {
    pressers_[press.number] = player;
  } else {
    answers_.push_back(answer_for(player, fmt::format("Not saved: {}.", tickrec_room_error())));
  }
}

void Host::finish() {
  costs_.input_wait = network_.input_wait();
  network_.close_all();
  room_->finish(kUplinkPatience);
  StepInput dropped([](const Action&) {});
  take_answers(dropped);
  if (network_.has_sockets()) log::info("waiting for clients to take the server's last bytes");
  while (network_.has_sockets()) {
    std::this_thread::sleep_for(1ms);
    StepInput none([](const Action&) {});
    network_.receive(none);
  }
}

}  // namespace tickrec::server

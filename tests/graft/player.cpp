// graft-player RECORDED PATCHED OUTPUT FIRST LAST [--afresh] [--move-all]
//
// Plays RECORDED as a live room would. It then grafts PATCHED, writes that to OUTPUT, and has it
// play the steps after FIRST from the recorded world. It prints what came of that, as JSON.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "base/json.hpp"
#include "game/loader/private_room.hpp"
#include "graft/graft.hpp"

namespace {

using namespace tickrec;

constexpr unsigned kTimeoutSeconds = 300;
constexpr uint64_t kSeed = 7;
constexpr int64_t kStepUs = 33'333;

int output_fd = -1;

void emit(BytesView item) {
  Bytes packed;
  ByteWriter(packed).sized(item);
  write_all(output_fd, packed);
}

// A process can hold one game, and that may crash. Returns what `play` has emitted by then.
std::vector<Bytes> in_child(const std::function<void()>& play) {
  const Fd output(memfd_create("items", 0), "make a memory file");
  const pid_t child = fork();
  if (child == 0) {
    alarm(kTimeoutSeconds);
    dup2(STDERR_FILENO, STDOUT_FILENO);
    output_fd = output.get();
    try {
      play();
    } catch (const Error& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
    _exit(0);
  }
  waitpid(child, nullptr, 0);
  lseek(output.get(), 0, SEEK_SET);
  const Bytes packed = read_to_end(output.get());
  std::vector<Bytes> items;
  for (ByteReader in(packed); !in.done();) items.emplace_back(in.sized());
  return items;
}

Bytes actions_of(uint64_t step) {
  Bytes actions;
  const Bytes keys{static_cast<char>(step), static_cast<char>(step * 7), '\1'};
  for (uint32_t client = 1; client <= 4; ++client) {
    append_action(actions, {.kind = static_cast<uint16_t>(step == 1 ? TICKREC_ACTION_JOIN
                                                                    : TICKREC_ACTION_INPUT),
                            .client = client,
                            .sequence = static_cast<uint32_t>(step),
                            .data = keys});
  }
  return actions;
}

std::string outcome_of(const game::PrivateRoom& room, const game::Outgoing& sent) {
  return fmt::format("{:x} {:x}", XXH3_64bits(room.world().data(), room.world().size()),
                     static_cast<uint64_t>(sent.digest));
}

struct Live {
  std::vector<Bytes> outcomes, readings, worlds;  // By step. Most of the worlds are empty.
};

Live play_live(const char* library, uint64_t first, uint64_t last) {
  std::vector<Bytes> items = in_child([&] {
    game::PrivateRoom room(library);
    Bytes readings;
    room.game().io().log_to(readings);
    for (uint64_t step = 0; step <= last; ++step) {
      const int64_t now_us = static_cast<int64_t>(step + 1) * kStepUs;
      room.game().io().begin_live({now_us, now_us});
      emit(outcome_of(room, step == 0 ? room.create(kSeed, "")
                                      : room.game().step(Step(step), actions_of(step))));
      emit(std::exchange(readings, {}));
      emit(step == first ? room.world() : "");
    }
  });
  Live live;
  for (size_t at = 0; at + 2 < items.size(); at += 3) {
    live.outcomes.push_back(std::move(items[at]));
    live.readings.push_back(std::move(items[at + 1]));
    live.worlds.push_back(std::move(items[at + 2]));
  }
  return live;
}

constexpr std::string_view kTrapped = "trapped at ";

void report_traps() {
  static std::array<char, 1 << 16> memory;
  const stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    emit(fmt::format("{}{}", kTrapped, reinterpret_cast<uint64_t>(info->si_addr)));
    _exit(0);
  };
  sigaction(SIGILL, &action, nullptr);
}

// The outcomes of `begin` and the steps after it.
std::vector<Bytes> replay(const char* library, const Live& live, uint64_t begin, uint64_t end) {
  return in_child([&] {
    report_traps();
    game::PrivateRoom room(library, game::Marks::kIfPossible);
    room.game().use_job_threads();
    room.game().io().begin_recorded({});
    if (begin > 0) room.restore(live.worlds[begin - 1]);
    for (uint64_t step = begin; step < end; ++step) {
      room.game().io().begin_recorded(live.readings[step]);
      emit(outcome_of(room, step == 0 ? room.create(kSeed, "")
                                      : room.game().step(Step(step), actions_of(step))));
    }
  });
}

Json first_difference(const Live& live, const std::vector<Bytes>& outcomes, uint64_t begin) {
  const auto step = std::mismatch(live.outcomes.begin() + static_cast<int64_t>(begin),
                                  live.outcomes.end(), outcomes.begin(), outcomes.end())
                        .first;
  return step == live.outcomes.end() ? Json() : Json(step - live.outcomes.begin());
}

Json play(std::span<char*> words) {
  const auto has = [&](std::string_view flag) { return std::ranges::count(words, flag) > 0; };
  const char *const recorded_path = words[1], *const output = words[3];
  const uint64_t first = std::stoul(words[4]);
  const Live live = play_live(recorded_path, first, std::stoul(words[5]));
  const uint64_t end = live.outcomes.size();

  const types::Program recorded(read_file(recorded_path)), patched(read_file(words[2]));
  const graft::Graft graft(recorded, patched,
                           {.afresh = has("--afresh"), .moves_all_code = has("--move-all")});
  write_file(output, graft.library());
  Json report{{"live_steps", end},
              {"new_globals", graft.new_globals()},
              {"obstacles", Json::array()},
              {"may_change_step_0", graft.may_change_step_0()}};
  const auto add = [&](const graft::Obstacle& obstacle) {
    report["obstacles"].push_back(Json::array({name_of(obstacle.reason), obstacle.subject}));
    fmt::print(stderr, "{}. {}\n", obstacle.what, obstacle.advice);
  };
  std::ranges::for_each(graft.obstacles(), add);
  if (end <= first + 1) return report;
  std::ranges::for_each(graft.obstacles_in(live.worlds[first]), add);
  if (graft.library().empty()) return report;

  if (replay(output, live, 0, 1) != replay(recorded_path, live, 0, 1)) add(graft::other_set_up());
  const std::vector<Bytes> outcomes = replay(output, live, first + 1, end);
  if (!outcomes.empty() && outcomes.back().starts_with(kTrapped)) {
    const auto obstacle = graft.obstacle_at(std::stoul(outcomes.back().substr(kTrapped.size())));
    if (obstacle) report["trap"] = Json::array({name_of(obstacle->reason), obstacle->subject});
  }
  const auto has_marks = [](const char* library) {
    return in_child([&] {
             emit(game::Game(library, game::Marks::kIfPossible).why_unmarked().value_or(""));
           }) == std::vector<Bytes>{""};
  };
  report["lost_marks"] = has_marks(words[2]) && !has_marks(output);
  report["first_difference"] = first_difference(live, outcomes, first + 1);
  report["is_deterministic"] =
      first_difference(live, replay(recorded_path, live, first + 1, end), first + 1).is_null();
  return report;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 6) return 2;
  try {
    fmt::print("{}\n", play({argv, static_cast<size_t>(argc)}).dump());
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

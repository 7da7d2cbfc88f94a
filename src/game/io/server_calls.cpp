#include "game/io/server_calls.hpp"

#include <xxhash.h>

#include "base/log.hpp"
#include "game/io/machine_names.hpp"

namespace tickrec::game {
namespace {

using namespace std::chrono_literals;
using ingame::Fact;
using Result = MachineFiles::Result;

// A call that is not done by then costs its thread a whole step. Many are quicker.
constexpr auto kPatience = 500us;
// A server that never takes them loses the oldest.
constexpr size_t kMostUntakenInputs = 1 << 16;
constexpr size_t kMostWaitingBytesLogged = 64 << 10;
constexpr const char* kWaitingSubject = "its waiting inputs";
constexpr const char* kSyncsSubject = "its syncs";

SocketOwner& socket_owner() {
  static SocketOwner owner;
  return owner;
}

ModuleJudge& module_judge() {
  static ModuleJudge judge;
  return judge;
}

AssetJudge& asset_judge() {
  static AssetJudge judge;
  return judge;
}

IoQuestion question_for(Fact fact, const char* subject, uint64_t version) {
  return {ReadingKind::kFact, subject, version, static_cast<uint64_t>(fact)};
}

void keep(IoSource& io, const IoQuestion& question, int error, BytesView answer = {}) {
  io.keep({question.kind, question.path, question.number, question.version, error, answer});
}

// In a live room: begins the work that `prepare` gives, or looks at it again. Set-up waits for it.
std::optional<Result> work_outside(IoSource& io, const IoCall& call, const auto& prepare) {
  if (ingame::exchange().call == ingame::Call::kCreate) return prepare()();
  OutsideCalls& outside = io.state.outside_calls;
  if (outside.has_begun(call.number)) return outside.finish(call.number, 0us);
  outside.begin(call.number, prepare());
  return outside.finish(call.number, kPatience);
}

// They are outside the world. The version counts those that had no room.
void log_waiting_inputs(IoSource& io) {
  Bytes packed;
  size_t left = io.state.decoded_inputs.size();
  for (const Bytes& input : io.state.decoded_inputs) {
    if (packed.size() > kMostWaitingBytesLogged) break;
    ByteWriter(packed).sized(input);
    --left;
  }
  if (!packed.empty()) io.log({ReadingKind::kFact, kWaitingSubject, kStateFact, left, 0, packed});
}

}  // namespace

void inherit_waiting_inputs(IoState& state, const Reading& reading) {
  if (reading.kind != ReadingKind::kFact || reading.path != kWaitingSubject) return;
  for (ByteReader packed(reading.answer); !packed.done();)
    state.decoded_inputs.emplace_back(packed.sized());
  if (reading.version > 0)
    log::warning("the recorded server had more inputs waiting than are kept", "lost",
                 reading.version);
}

void set_socket_owner(SocketOwner owner) { socket_owner() = std::move(owner); }
void set_module_judge(ModuleJudge judge) { module_judge() = std::move(judge); }
void set_asset_judge(AssetJudge judge) { asset_judge() = std::move(judge); }

namespace calls {

int64_t socket(IoSource& io, const IoCall& call) {
  const uint64_t version = io.state.progress.server_calls[call.path]++;
  const IoAnswer& answer = io.ask(question_for(Fact::kSocket, call.path, version), [&] {
    return socket_owner() ? socket_owner()(call.bytes()) : Result();
  });
  return answer.error < 0 ? answer.error : call.give(answer.bytes);
}

int64_t look_up_host(IoSource& io, const IoCall& call) {
  const uint64_t version = io.state.progress.server_calls[call.path]++;
  const IoQuestion question = question_for(Fact::kHost, call.path, version);
  const IoQuestion unfinished = question_for(Fact::kUnfinished, call.path, version);
  std::optional<Result> result;
  if (io.is_live()) {
    result = work_outside(io, call, [&]() -> OutsideCalls::Work {
      return [subject = std::string(call.path)] { return game::look_up_host(subject); };
    });
    if (!result) keep(io, unfinished, EINPROGRESS);
  }
  // Another play may be given both, from different steps.
  if (io.state.answers.contains(unfinished) && !io.state.answers.contains(question))
    return -EINPROGRESS;
  const IoAnswer& answer = io.ask(question, [&] { return result.value(); });
  return answer.error < 0 ? answer.error : call.give(answer.bytes);
}

// Only a wait or a failure is logged, so a patch may sync where the room did not.
int64_t sync_outside(IoSource& io, const IoCall& call) {
  const IoQuestion question = question_for(Fact::kUnfinished, kSyncsSubject,
                                           io.state.progress.server_calls[kSyncsSubject]++);
  if (MachineFiles* const machine = io.machine()) {
    const auto prepare = [&] { return machine->prepare_sync(call.path, *call.file); };
    if (const int error = work_outside(io, call, prepare).value_or(Result{EINPROGRESS}).error)
      keep(io, question, error);
  }
  const auto logged = io.state.answers.find(question);
  return logged != io.state.answers.end() ? logged->second.error : 0;
}

// Only a refusal is logged, so a patch to a module is not taken for another one.
int64_t check_module(IoSource& io, const IoCall& call) {
  const IoQuestion question = question_for(Fact::kOtherModule, call.path, 0);
  if (io.is_live() && module_judge() && !io.state.answers.contains(question) &&
      !module_judge()(call.path, call.number))
    keep(io, question, ENOEXEC);
  return io.state.answers.contains(question) ? -ENOEXEC : 0;
}

// Only an answer that is not as the step's last is logged, and a step begins with 0. So a patch
// gets its own asset wherever the room had its, and may ask more often.
int64_t check_asset(IoSource& io, const IoCall& call) {
  const IoQuestion question =
      question_for(Fact::kOtherThanAsset, call.path, io.state.progress.server_calls[call.path]++);
  const auto& answers = io.state.answers;
  bool is_other = false;
  for (auto logged = answers.lower_bound(question_for(Fact::kOtherThanAsset, call.path, 0));
       logged != answers.end() && logged->first <= question; ++logged) {
    if (logged->first.number == question.number) is_other = logged->second.error != 0;
  }
  if (io.machine() != nullptr && asset_judge() &&
      asset_judge()(call.path, call.bytes()) != is_other) {
    is_other = !is_other;
    keep(io, question, is_other ? ESTALE : 0);
  }
  return is_other ? 1 : 0;
}

static void note_call(IoState& state, std::string_view name) {
  state.input_use.calls = XXH64(name.data(), name.size(), state.input_use.calls);
}

// Rule 36: a re-run is given the inputs that the live room decoded, whatever it decodes itself.
int64_t put_input(IoSource& io, const IoCall& call) {
  std::deque<Bytes>& inputs = io.state.decoded_inputs;
  if (io.is_live()) {
    inputs.emplace_back(call.bytes());
  } else {
    note_call(io.state, "put");
    uint64_t& digest = io.state.own_inputs;
    digest = XXH64(call.bytes().data(), call.bytes().size(), digest);
    std::deque<uint64_t>& own = io.state.own_untaken_inputs;
    own.push_back(XXH64(call.bytes().data(), call.bytes().size(), 0));
    if (own.size() > kMostUntakenInputs) own.pop_front();
  }
  if (inputs.size() > kMostUntakenInputs) inputs.pop_front();
  return 0;
}

static void note_taken(IoState& state, BytesView input) {
  std::deque<uint64_t>& own = state.own_untaken_inputs;
  const auto found = std::ranges::find(own, XXH64(input.data(), input.size(), 0));
  state.input_use.has_taken_undecoded |= found == own.end();
  if (found != own.end()) own.erase(own.begin(), found + 1);
}

int64_t take_input(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const bool is_after_step = call.number != 0;
  state.input_use.has_asked |= !is_after_step;
  if (!io.is_live()) note_call(state, "take");
  const IoQuestion now =
      question_for(Fact::kInput, kInputsSubject,
                   is_after_step ? UINT64_MAX : state.progress.server_calls[kInputsSubject]++);
  if (io.is_live() && is_after_step) log_waiting_inputs(io);
  if (io.is_live() && !is_after_step && !state.decoded_inputs.empty()) {
    keep(io, now, 0, state.decoded_inputs.front());
    state.decoded_inputs.pop_front();
  }
  const auto next = state.answers.lower_bound(
      question_for(Fact::kInput, kInputsSubject, state.progress.next_input));
  if (next == state.answers.end() || next->first > now) {
    // By itself, it would be given the input that it has put.
    state.input_use.has_missed_own |= !is_after_step && !state.own_untaken_inputs.empty();
    return 0;
  }
  state.progress.next_input = next->first.version + 1;
  if (!io.is_live()) note_taken(state, next->second.bytes);
  return call.give(next->second.bytes);
}

}  // namespace calls
}  // namespace tickrec::game

// Loads a cluster's ledger as gateways would. bench/ledger/run.py drives it.
#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "ledger/client.hpp"
#include "ledger/state.pb.h"
#include "os/real_host.hpp"
#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"

namespace tickrec {
namespace {

using namespace std::chrono_literals;

constexpr const char* kUsage =
    "usage: ledger-load enrol MARKS | edit MARKS CLIENTS SECONDS | ping ADDRESS SECONDS\n"
    "It needs a server's settings.\n";

Bytes mark_id(uint64_t number) {
  return format::object_id(std::to_string(number)).bytes().substr(0, MarkId::kSize);
}

class Load {
 public:
  Load(os::Host& host, const protocol::Settings& settings)
      : host_(host), client_(host, [&settings] { return settings.recorders; }) {}

  os::Task<> enrol(uint64_t marks) {
    constexpr uint64_t kBatch = 500;
    for (uint64_t first = 0; first < marks; first += kBatch) {
      ledger::Change change;
      for (uint64_t number = first; number < std::min(marks, first + kBatch); ++number)
        *change.mutable_enrol()->add_marks() = new_mark(number);
      co_await make(std::move(change));
    }
    co_await client_.read(protocol::ReadLedger(), 1min);
  }

  os::Task<> edit(uint64_t marks, uint64_t clients, os::Duration time) {
    const protocol::ReadLedger::Reply newest = co_await client_.read(protocol::ReadLedger(), 1min);
    seen_ = newest.clock().entry();
    os::Scope editors(host_.loop);
    for (uint64_t i = 0; i < clients; ++i)
      editors.spawn(edit_until(marks, host_.loop.now() + time));
    co_await editors.join();
  }

  // How long the ledger's work keeps a recorder from a press.
  os::Task<> ping(os::Address recorder, os::Duration time) {
    const protocol::Ping question;
    for (const os::Time end = host_.loop.now() + time; host_.loop.now() < end;) {
      const os::Time asked = host_.loop.now();
      co_await protocol::call(host_, recorder, question, 1min);
      times_ms_.push_back((host_.loop.now() - asked) / 1.0ms);
      co_await os::sleep(host_.loop, 5ms);
    }
  }

  void print() {
    Json result{{"count", times_ms_.size()}, {"leader", client_.leader()}};
    for (const protocol::RecorderInfo& seat : client_.keepers().seats())
      result["keepers"].push_back(seat.address());
    std::ranges::sort(times_ms_);
    if (!times_ms_.empty()) {
      result["p50_ms"] = times_ms_[times_ms_.size() / 2];
      result["p99_ms"] = times_ms_[times_ms_.size() * 99 / 100];
      result["max_ms"] = times_ms_.back();
    }
    std::cout << result << '\n';
  }

 private:
  ledger::MarkRow new_mark(uint64_t number) {
    ledger::MarkRow row;
    format::SessionInfo& session = *row.mutable_session();
    session.set_id(host_.random.bytes(SessionId::kSize));
    session.set_build(host_.random.bytes(BuildId::kSize));
    session.set_room(fmt::format("playtest-{}", number % 4000));
    session.set_game("ashfall");
    session.set_map(fmt::format("map-{}", number % 40));
    session.set_machine(fmt::format("rack-{}", number % 1000));
    session.set_revision(to_hex(host_.random.bytes(20)));
    format::MarkInfo& mark = *row.mutable_mark();
    mark.set_id(mark_id(number));
    mark.set_session(session.id());
    mark.set_note("enemies stopped taking damage after the second wave");
    mark.set_tester(fmt::format("tester-{}", number % 300));
    mark.set_made_unix_ms(host_.loop.unix_ms());
    row.add_windows()->mutable_hold()->set_id(host_.random.bytes(HoldId::kSize));
    return row;
  }

  os::Task<> edit_until(uint64_t marks, os::Time end) {
    while (host_.loop.now() < end) {
      ledger::Change change;
      change.set_request(host_.random.bytes(16));
      change.set_seen(seen_);
      ledger::Edit& edit = *change.mutable_edit();
      edit.set_mark(mark_id(host_.random.below(marks)));
      edit.set_blind_since_ms(0);
      edit.set_timed_at(seen_);
      edit.add_values()->set_key("owner");
      edit.mutable_values(0)->set_value(to_hex(host_.random.bytes(4)));
      co_await make(std::move(change));
    }
  }

  os::Task<> make(ledger::Change change) {
    const os::Time asked = host_.loop.now();
    const auto changed = co_await client_.change(change.SerializeAsString(), 1min);
    times_ms_.push_back((host_.loop.now() - asked) / 1.0ms);
    seen_ = std::max(seen_, changed.entry);
    const auto answer = format::parse<ledger::Answer>(changed.answer, "the answer");
    if (answer.refusal() != ledger::Answer::NONE) fail(Cause::kRefused, "{}", answer.why());
  }

  os::Host& host_;
  ledger::Client client_;
  uint64_t seen_ = 0;
  std::vector<double> times_ms_;
};

int run(const std::vector<std::string>& words) {
  const protocol::Settings settings = protocol::load_settings();
  os::RealHost real(settings.credentials);
  Load load(real.host(), settings);
  const auto number = [&](size_t index) { return std::stoull(words[index]); };
  if (words.size() == 2 && words[0] == "enrol") {
    real.run(load.enrol(number(1)));
  } else if (words.size() == 4 && words[0] == "edit") {
    real.run(load.edit(number(1), number(2), std::chrono::seconds(number(3))));
  } else if (words.size() == 3 && words[0] == "ping") {
    real.run(load.ping(words[1], std::chrono::seconds(number(2))));
  } else {
    std::cerr << kUsage;
    return 2;
  }
  load.print();
  return 0;
}

}  // namespace
}  // namespace tickrec

int main(int count, char** words) { return tickrec::run({words + 1, words + count}); }

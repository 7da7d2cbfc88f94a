// Sends recorders what uplinks would, with no rooms behind it. bench/recorder/run.py drives it.

#include <fmt/ranges.h>

#include <deque>
#include <iostream>
#include <random>

#include "base/limits.hpp"
#include "os/real_host.hpp"
#include "os/scope.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"

namespace tickrec {
namespace {

using namespace std::chrono_literals;
using format::Piece;

constexpr const char* kUsage =
    "usage: recorder-load stream ROOMS SECONDS LOG_BYTES BASE_BYTES MARKS_PER_SECOND\n"
    "       recorder-load fill BYTES [MESSAGE_BYTES]\n"
    "       recorder-load marks COUNT RUNS HOLDS\n"
    "       recorder-load worlds COUNT BYTES\n"
    "TICKREC_RECORDERS names the recorders, and each gets everything.\n";

constexpr uint64_t kStepsPerSecond = 30;
constexpr uint64_t kSecondsBetweenBases = 60;
constexpr size_t kChunkBytes = 128'000;
constexpr size_t kWindowRuns = 40;

struct Room {
  format::SessionInfo info;
  format::Piece build;
  format::Piece base;
  std::deque<format::Piece> log;  // The newest runs.
  uint64_t next_step = 0;
};

class Load {
 public:
  Load(os::Host& host, const protocol::Settings& settings)
      : host_(host),
        recorders_(settings.recorders),
        writer_(protocol::read_token(settings.credentials.token).name),
        random_(host.random()),
        tasks_(host.loop) {
    while (noise_.size() < limits::kMiB) ByteWriter(noise_).fixed(random_());
  }

  // Each room sends a run of log every second and a base every minute.
  os::Task<> stream(size_t count, uint64_t seconds, size_t log_bytes, size_t base_bytes,
                    double marks_per_second) {
    const os::Time end = host_.loop.now() + std::chrono::seconds(seconds);
    std::vector<Room> rooms(count);
    for (Room& room : rooms) co_await begin(room, 1000);
    for (Room& room : rooms) tasks_.spawn(play(room, end, log_bytes, base_bytes));
    for (std::exponential_distribution<> gap(marks_per_second); marks_per_second > 0;) {
      const std::chrono::duration<double> wait(gap(random_));
      if (host_.loop.now() + wait >= end) break;
      co_await os::sleep(host_.loop, std::chrono::duration_cast<os::Duration>(wait));
      tasks_.spawn(hold(rooms[random_() % count], host_.random.id<MarkId>(), format::Hold::WINDOW,
                        log_bytes / 2));
    }
    co_await tasks_.join();
  }

  os::Task<> fill(uint64_t bytes, size_t session_bytes) {
    for (uint64_t sent = 0; sent < bytes; sent += session_bytes) {
      Room room;
      co_await begin(room, session_bytes);
      protocol::Store last = store_request(room);
      last.set_ended(true);
      co_await send(std::move(last));
    }
  }

  // A hundred to a session. Each has `holds`, and each of those has `runs` of log and one of its
  // own.
  os::Task<> marks(uint64_t count, uint64_t runs, uint64_t holds) {
    constexpr uint64_t kMarksInASession = 100;
    for (uint64_t made = 0; made < count;) {
      Room room;
      co_await begin(room, 4 * kChunkBytes);
      for (uint64_t run = 0; run < runs; ++run) co_await send_log(room, 1000);
      for (uint64_t i = 0; i < kMarksInASession && made++ < count; ++i) {
        const auto id = host_.random.id<MarkId>();
        for (uint64_t number = 0; number < holds; ++number)
          tasks_.spawn(
              hold(room, id, number == 0 ? format::Hold::WINDOW : format::Hold::AFTERMATH, 500));
      }
      co_await tasks_.join();
    }
  }

  // Marks that share nothing, each with a base of `bytes`.
  os::Task<> worlds(uint64_t count, size_t bytes) {
    for (uint64_t made = 0; made < count; ++made) {
      Room room;
      co_await begin(room, bytes);
      co_await hold(room, host_.random.id<MarkId>(), format::Hold::WINDOW, 500);
    }
  }

  void print() const {
    fmt::print("{{\"runs\": {}, \"hold_ms\": [{:.3f}]}}\n", runs_, fmt::join(hold_ms_, ", "));
  }

 private:
  // Makes a piece of new bytes, and puts its objects in `request`.
  template <typename Request>
  Piece attach(Request& request, Piece::Kind kind, StepRange steps, size_t bytes) {
    std::vector<format::Object> objects;
    for (size_t made = 0; made < bytes; made += kChunkBytes) {
      Bytes content;
      ByteWriter(content).fixed(random_());
      content.append(noise_, 0, std::min(kChunkBytes, bytes - made));
      request.add_objects(content);
      objects.emplace_back(std::move(content));
    }
    return format::pack(kind, steps, std::move(objects)).piece;
  }

  static protocol::Store store_request(const Room& room) {
    protocol::Store request;
    *request.mutable_session() = room.info;
    return request;
  }

  template <typename Request>
  os::Task<> send(Request request, os::Lane lane = os::Lane::kUrgent) {
    os::Group<os::Address, typename Request::Reply> calls(host_.loop);
    for (const os::Address& to : recorders_) {
      calls.add(to, protocol::call(host_, to, request, 60s, lane));
    }
    while (auto answer = co_await calls.next()) {
      const typename Request::Reply& reply = *answer->outcome;
      TICKREC_ASSERT(reply.missing().empty());
      if constexpr (std::is_same_v<Request, protocol::Keep>) {
        TICKREC_ASSERT(reply.answer() == protocol::Keep::Reply::HELD);
      }
    }
  }

  os::Task<> begin(Room& room, size_t base_bytes) {
    room.info.set_id(protocol::new_session_id(writer_, host_.random).bytes());
    room.info.set_room("benchmark");
    room.info.set_steps_per_second(kStepsPerSecond);
    protocol::Store request = store_request(room);
    room.build = *request.add_pieces() = attach(request, Piece::BUILD, {}, 1000);
    co_await send(std::move(request));
    co_await send_base(room, base_bytes);
  }

  os::Task<> send_base(Room& room, size_t bytes) {
    protocol::Store request = store_request(room);
    const Step step(room.next_step);
    const Piece base = *request.add_pieces() = attach(request, Piece::BASE, {step, step}, bytes);
    co_await send(std::move(request), os::Lane::kBulk);
    room.base = base;
  }

  os::Task<> send_log(Room& room, size_t bytes) {
    protocol::Store request = store_request(room);
    const Step first(std::exchange(room.next_step, room.next_step + kStepsPerSecond));
    const Piece run = *request.add_pieces() =
        attach(request, Piece::LOG, {first, first + (kStepsPerSecond - 1)}, bytes);
    co_await send(std::move(request));
    room.log.push_back(run);
    if (room.log.size() > kWindowRuns) room.log.pop_front();
    ++runs_;
  }

  os::Task<> play(Room& room, os::Time end, size_t log_bytes, size_t base_bytes) {
    uint64_t second = random_() % kSecondsBetweenBases;
    for (os::Time due = host_.loop.now() + host_.random.up_to(1s); due < end; due += 1s) {
      co_await os::sleep_until(host_.loop, due);
      co_await send_log(room, log_bytes);
      if (base_bytes > 0 && ++second % kSecondsBetweenBases == 0) {
        co_await send_base(room, base_bytes);
      }
    }
  }

  // As at a press, the newest steps have not been streamed, and travel with the hold.
  os::Task<> hold(const Room& room, MarkId mark, format::Hold::Purpose purpose, size_t tail_bytes) {
    protocol::Keep request;
    format::Hold& hold = *request.mutable_hold();
    hold.set_id(host_.random.id<HoldId>().bytes());
    hold.set_purpose(purpose);
    hold.mutable_mark()->set_id(mark.bytes());
    hold.mutable_mark()->set_session(room.info.id());
    hold.mutable_mark()->set_note("enemies stopped taking damage");
    *hold.mutable_session() = room.info;
    *hold.add_pieces() = room.build;
    *hold.add_pieces() = room.base;
    hold.mutable_pieces()->Add(room.log.begin(), room.log.end());
    const Step first(room.next_step);
    *hold.add_pieces() = attach(request, Piece::LOG, {first, first + 15}, tail_bytes);

    const os::Time pressed = host_.loop.now();
    co_await send(std::move(request));
    hold_ms_.push_back((host_.loop.now() - pressed) / 1.0ms);
  }

  os::Host& host_;
  std::vector<os::Address> recorders_;
  std::string writer_;
  std::mt19937_64 random_;
  Bytes noise_;
  uint64_t runs_ = 0;
  std::vector<double> hold_ms_;
  os::Scope tasks_;
};

int run(const std::vector<std::string>& words) {
  const protocol::Settings settings = protocol::load_settings();
  os::RealHost real(settings.credentials);
  Load load(real.host(), settings);
  const auto number = [&](size_t index) { return std::stoull(words[index]); };
  if (words.size() == 6 && words[0] == "stream") {
    real.run(load.stream(number(1), number(2), number(3), number(4), std::stod(words[5])));
  } else if ((words.size() == 2 || words.size() == 3) && words[0] == "fill") {
    real.run(load.fill(number(1), words.size() == 3 ? number(2) : 4'000'000));
  } else if (words.size() == 4 && words[0] == "marks") {
    real.run(load.marks(number(1), number(2), number(3)));
  } else if (words.size() == 3 && words[0] == "worlds") {
    real.run(load.worlds(number(1), number(2)));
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

#pragma once

#include <set>

#include "cold/bucket.hpp"
#include "os/signal.hpp"
#include "sim/universe.hpp"

namespace tickrec::sim {

// An S3 store, with its faults. A request takes effect whatever becomes of its sender.
struct BucketServer {
  explicit BucketServer(Universe& in) : universe(in) {}

  Universe& universe;
  std::map<std::string, Bytes> files;
  os::Duration delay = std::chrono::milliseconds(15);  // Each way, at most.
  double lateness = 0;  // The chance that a request arrives long after its sender gave it up,
  double failures = 0;  // or takes effect and is answered with an error.
  bool is_silent = false;
  bool is_full = false;
  std::set<std::string> cut_off;  // Machines.
  uint64_t requests = 0;
  std::map<uint64_t, os::Timer> on_their_way;
};

class MemoryBucket : public cold::Bucket {
 public:
  MemoryBucket(os::Loop& loop, BucketServer& server, std::string machine)
      : loop_(loop), server_(server), machine_(std::move(machine)) {}

  os::Task<std::optional<Bytes>> get(std::string name) override {
    return send<std::optional<Bytes>>([name](BucketServer& at) {
      return at.files.contains(name) ? std::optional(at.files.at(name)) : std::nullopt;
    });
  }
  os::Task<bool> has(std::string name) override {
    return send<bool>([name](BucketServer& at) { return at.files.contains(name); });
  }
  os::Task<> put(std::string name, Bytes content, IfThere if_there) override {
    os::Task<bool> sending = send<bool>([name, content, if_there](BucketServer& at) {
      if (!at.is_full && (if_there == IfThere::kReplace || !at.files.contains(name)))
        at.files[name] = content;
      return !at.is_full;
    });
    const bool had_room = co_await sending;
    if (!had_room) fail(Cause::kUnavailable, "it is full");
  }
  os::Task<> remove(std::string name) override {
    os::Task<size_t> sending =
        send<size_t>([name](BucketServer& at) { return at.files.erase(name); });
    co_await sending;
  }
  os::Task<std::vector<std::string>> list(std::string folder, std::string after,
                                          size_t limit) override {
    return send<std::vector<std::string>>([prefix = folder + "/", after, limit](BucketServer& at) {
      std::set<std::string> names;
      for (auto file = at.files.lower_bound(prefix);
           file != at.files.end() && file->first.starts_with(prefix); ++file) {
        const std::string rest = file->first.substr(prefix.size());
        if (std::string name = rest.substr(0, rest.find('/')); name > after) names.insert(name);
      }
      return std::vector(names.begin(), std::next(names.begin(), std::min(limit, names.size())));
    });
  }

 private:
  static constexpr std::chrono::seconds kPatience{10};

  template <typename Result>
  os::Task<Result> send(std::function<Result(BucketServer&)> request) {
    SeededRandom& random = server_.universe.random();
    const bool is_lost = server_.is_silent || server_.cut_off.contains(machine_);
    const bool is_late = random.chance(server_.lateness);
    const os::Duration there = random.up_to(is_late ? 6 * kPatience : server_.delay);
    const auto result = std::make_shared<std::optional<Result>>();
    if (const uint64_t number = ++server_.requests; !is_lost) {
      server_.on_their_way[number] =
          server_.universe.scheduler.after(there, [&server = server_, number, request, result] {
            result->emplace(request(server));
            server.on_their_way.erase(number);
          });
    }
    const os::Duration all = there + random.up_to(server_.delay) + std::chrono::microseconds(1);
    co_await os::sleep(loop_, is_lost ? kPatience : std::min<os::Duration>(all, kPatience));
    if (!*result) fail(Cause::kUnavailable, "it does not answer");
    if (random.chance(server_.failures)) fail(Cause::kUnavailable, "it answered 500");
    co_return std::move(**result);
  }

  os::Loop& loop_;
  BucketServer& server_;
  const std::string machine_;
};

}  // namespace tickrec::sim

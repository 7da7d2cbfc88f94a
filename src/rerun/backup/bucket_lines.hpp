#pragma once

#include <mutex>

#include "cold/open_bucket.hpp"
#include "cold/pack_store.hpp"
#include "http/client/curl_client.hpp"
#include "os/scope.hpp"

namespace tickrec::rerun {

// A loop of its own, with its connections to a backup's bucket.
struct BucketLine {
  BucketLine(const std::string& place, const std::string& key)
      : bucket(cold::open_bucket(real, client, place, key)) {}

  os::RealHost real;
  http::CurlClient client{real};
  const std::shared_ptr<cold::Bucket> bucket;
  cold::PackStore packs{real.host(), *bucket, "backup"};
};

// Lets any thread wait for the bucket. Errors say that they are of it. Once several calls in a row
// have had no answer, the rest fail at once, or each of many marks would wait in vain.
class BucketLines {
 public:
  BucketLines(std::string place, std::string key)
      : place_(std::move(place)), key_(std::move(key)) {}

  template <typename Result>
  Result run(const std::function<os::Task<Result>(BucketLine&)>& begin) {
    try {
      const std::shared_ptr<BucketLine> line = borrow();
      return line->real.run(count(begin(*line)));
    } catch (const Error& error) {
      fail(error.cause(), "the backup's bucket: {}", error.what());
    }
  }

  // Runs many, a few at a time. `take` is given each result, or nothing where there is damage.
  template <typename Result>
  void for_each(size_t all, const std::function<os::Task<Result>(BucketLine&, size_t)>& begin,
                const std::function<void(size_t, std::optional<Result>)>& take) {
    if (all > 0) run<void>([&](BucketLine& line) { return each<Result>(line, all, begin, take); });
  }

 private:
  static constexpr size_t kAtOnce = 16;
  static constexpr unsigned kMostFailures = 8;

  template <typename Result>
  static os::Task<> each(BucketLine& line, size_t all,
                         const std::function<os::Task<Result>(BucketLine&, size_t)>& begin,
                         const std::function<void(size_t, std::optional<Result>)>& take) {
    os::Group<size_t, Result> running(line.real.loop());
    for (size_t next = 0; next < all || running.pending() > 0;) {
      for (; next < all && running.pending() < kAtOnce; ++next)
        running.add(next, begin(line, next));
      auto finished = co_await running.next();
      os::Outcome<Result>& outcome = finished.value().outcome;
      const bool is_damaged = !outcome && outcome.error().cause() == Cause::kDamaged;
      take(finished.value().key,
           is_damaged ? std::nullopt : std::optional<Result>(std::in_place, std::move(*outcome)));
    }
  }

  template <typename Result>
  os::Task<Result> count(os::Task<Result> task) {
    os::Outcome<Result> outcome = co_await os::attempt(std::move(task));
    {
      const std::lock_guard lock(mutex_);
      failures_ = outcome ? 0 : failures_ + 1;
      if (!outcome) last_failure_ = outcome.error();
    }
    co_return static_cast<Result>(std::move(*outcome));
  }

  std::shared_ptr<BucketLine> borrow() {
    const std::lock_guard lock(mutex_);
    if (failures_ >= kMostFailures) throw Error(last_failure_.value());
    if (idle_.empty()) idle_.push_back(std::make_unique<BucketLine>(place_, key_));
    BucketLine* const line = idle_.back().release();
    idle_.pop_back();
    return {line, [this](BucketLine* back) {
              const std::lock_guard returning(mutex_);
              idle_.emplace_back(back);
            }};
  }

  const std::string place_;
  const std::string key_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<BucketLine>> idle_;
  unsigned failures_ = 0;
  std::optional<Error> last_failure_;
};

}  // namespace tickrec::rerun

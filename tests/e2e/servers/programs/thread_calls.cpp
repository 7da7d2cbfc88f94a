// usage: thread_calls CASE. Each case prints the same in any correct order of its threads, so the
// real libc and a recorded server must agree.
#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <tickrec/background.h>
#include <unistd.h>

#include <atomic>
#include <barrier>
#include <cfenv>
#include <climits>
#include <condition_variable>
#include <cstdio>
#include <cstring>
#include <deque>
#include <future>
#include <latch>
#include <map>
#include <numeric>
#include <regex>
#include <semaphore>
#include <set>
#include <shared_mutex>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#define SHOW(value) std::printf("%s = %ld\n", #value, static_cast<int64_t>(value))
#define SHOW_ERRNO(call) SHOW((call) < 0 ? -errno : 0)

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

timespec soon(clockid_t clock, int64_t ms = 20) {
  timespec time{};
  clock_gettime(clock, &time);
  const int64_t ns = time.tv_nsec + ms * 1'000'000;
  return {time.tv_sec + ns / 1'000'000'000, ns % 1'000'000'000};
}

bool has_passed(clockid_t clock, const timespec& end) {
  const timespec now = soon(clock, 0);
  return std::pair(now.tv_sec, now.tv_nsec) >= std::pair(end.tv_sec, end.tv_nsec);
}

constexpr timespec kMalformed{0, 1'000'000'000};

void in_thread(const auto& work) { std::thread(work).join(); }

void in_threads(int count, const auto& work) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int number = 0; number < count; ++number) threads.emplace_back(work, number);
}

struct Noisy {
  const char* name;
  ~Noisy() { std::printf("destroyed %s\n", name); }
};

void lifetimes() {
  static sem_t may_end;
  sem_init(&may_end, 0, 0);
  pthread_t thread{};
  void* result = nullptr;
  const auto wait = [](void* given) { return sem_wait(&may_end), given; };
  SHOW(pthread_create(&thread, nullptr, wait, &thread));
  SHOW(pthread_equal(thread, pthread_self()));
  SHOW(pthread_tryjoin_np(thread, &result));
  const timespec end = soon(CLOCK_REALTIME);
  SHOW(pthread_timedjoin_np(thread, &result, &end));
  SHOW(pthread_join(pthread_self(), nullptr));
  sem_post(&may_end);
  SHOW(pthread_join(thread, &result));
  SHOW(result == &thread);

  const auto leave = [](void* given) -> void* {
    const Noisy local{"a local"};
    thread_local const Noisy own{"a thread_local"};
    pthread_exit(given);
  };
  pthread_create(&thread, nullptr, leave, &may_end);
  pthread_join(thread, &result);
  SHOW(result == &may_end);

  pthread_attr_t options;
  pthread_attr_init(&options);
  pthread_attr_setdetachstate(&options, PTHREAD_CREATE_DETACHED);
  SHOW(pthread_attr_setstacksize(&options, 20 << 20));
  const auto go_deep = [](void*) -> void* {
    std::array<volatile char, 19 << 20> large{};
    SHOW(large[0]);
    return sem_post(&may_end), nullptr;
  };
  const int deep_error = pthread_create(&thread, &options, go_deep, nullptr);
  pthread_attr_destroy(&options);
  sem_wait(&may_end);
  SHOW(deep_error);  // Only now, since that thread prints too.

  int64_t sum = 0;
  for (int number = 0; number < 1000; ++number) in_thread([&] { sum += number; });
  SHOW(sum);
  std::latch all_alive(200);
  in_threads(200, [&](int) { all_alive.arrive_and_wait(); });
}

void cancels() {
  static std::mutex mutex;
  static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
  static sem_t started, empty;
  sem_init(&started, 0, 0);
  sem_init(&empty, 0, 0);
  const auto cancel = [](void (*wait)()) {
    const auto run = [](void* function) -> void* {
      const Noisy local{"a cancelled thread's local"};
      reinterpret_cast<void (*)()>(function)();
      return nullptr;
    };
    pthread_t thread{};
    void* result = nullptr;
    pthread_create(&thread, nullptr, run, reinterpret_cast<void*>(wait));
    sem_wait(&started);
    const int error = pthread_cancel(thread);
    pthread_join(thread, &result);
    SHOW(error);
    SHOW(result == PTHREAD_CANCELED);
  };
  cancel([] { sem_post(&started), sleep(1000); });
  cancel([] { sem_post(&started), sem_wait(&empty); });
  cancel([] {
    const std::lock_guard lock(mutex);
    for (sem_post(&started);;) pthread_cond_wait(&never, mutex.native_handle());
  });
  SHOW(mutex.try_lock());
  cancel([] {
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    sem_post(&started);
    SHOW(usleep(50'000));
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr);
    sleep(1000);
  });
}

void mutexes() {
  for (const int kind : {PTHREAD_MUTEX_NORMAL, PTHREAD_MUTEX_RECURSIVE, PTHREAD_MUTEX_ERRORCHECK}) {
    pthread_mutexattr_t options;
    pthread_mutexattr_init(&options);
    pthread_mutexattr_settype(&options, kind);
    pthread_mutex_t mutex;
    pthread_mutex_init(&mutex, &options);
    SHOW(pthread_mutex_lock(&mutex));
    SHOW(pthread_mutex_trylock(&mutex));
    if (kind == PTHREAD_MUTEX_ERRORCHECK) SHOW(pthread_mutex_lock(&mutex));
    if (kind == PTHREAD_MUTEX_RECURSIVE) SHOW(pthread_mutex_unlock(&mutex));
    in_thread([&] {
      const timespec end = soon(CLOCK_REALTIME);
      SHOW(pthread_mutex_trylock(&mutex));
      SHOW(pthread_mutex_timedlock(&mutex, &end));
      SHOW(has_passed(CLOCK_REALTIME, end));
      SHOW(pthread_mutex_timedlock(&mutex, &kMalformed));
      if (kind != PTHREAD_MUTEX_NORMAL) SHOW(pthread_mutex_unlock(&mutex));
    });
    SHOW(pthread_mutex_destroy(&mutex));
    SHOW(pthread_mutex_unlock(&mutex));
    if (kind != PTHREAD_MUTEX_NORMAL) SHOW(pthread_mutex_unlock(&mutex));
    SHOW(pthread_mutex_destroy(&mutex));
  }
  std::timed_mutex mutex;
  int count = 0;
  in_threads(8, [&](int) {
    for (int round = 0; round < 20; ++round) {
      const std::lock_guard lock(mutex);
      const int seen = count;
      usleep(100);
      count = seen + 1;
    }
  });
  SHOW(count);
}

void shared_locks() {
  pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
  const auto try_both = [&] {
    const timespec end = soon(CLOCK_REALTIME);
    SHOW(pthread_rwlock_trywrlock(&lock));
    SHOW(pthread_rwlock_timedwrlock(&lock, &end));
    const int error = pthread_rwlock_timedrdlock(&lock, &end);
    SHOW(error);
    if (error == 0) pthread_rwlock_unlock(&lock);
  };
  SHOW(pthread_rwlock_rdlock(&lock));
  in_thread(try_both);
  pthread_rwlock_unlock(&lock);
  SHOW(pthread_rwlock_wrlock(&lock));
  SHOW(pthread_rwlock_wrlock(&lock));
  SHOW(pthread_rwlock_rdlock(&lock));
  SHOW(pthread_rwlock_tryrdlock(&lock));
  in_thread(try_both);

  std::shared_mutex mutex;
  int first = 0, second = 0;
  std::atomic<int> torn = 0;
  in_threads(6, [&](int number) {
    for (int round = 0; round < 20; ++round) {
      if (number % 2 == 0) {
        const std::unique_lock writing(mutex);
        ++first, usleep(100), ++second;
      } else {
        const std::shared_lock reading(mutex);
        usleep(100), torn += first - second;
      }
    }
  });
  SHOW(second);
  SHOW(torn);
}

void conditions() {
  for (const clockid_t clock : {CLOCK_REALTIME, CLOCK_MONOTONIC}) {
    pthread_condattr_t options;
    pthread_condattr_init(&options);
    pthread_condattr_setclock(&options, clock);
    pthread_cond_t condition;
    pthread_cond_init(&condition, &options);
    pthread_mutex_t mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
    const timespec end = soon(clock, 70);
    SHOW(pthread_cond_timedwait(&condition, &mutex, &end));
    pthread_mutex_lock(&mutex);
    SHOW(pthread_cond_timedwait(&condition, &mutex, &kMalformed));
    SHOW(pthread_cond_timedwait(&condition, &mutex, &end));
    SHOW(has_passed(clock, end));
    SHOW(pthread_mutex_unlock(&mutex));
    SHOW(pthread_cond_destroy(&condition));
  }
  std::mutex mutex;
  std::condition_variable has_item, has_room;
  std::deque<int> queue;
  int64_t sum = 0;
  in_threads(6, [&](int number) {
    for (int item = 0; item < 2000; ++item) {
      std::unique_lock lock(mutex);
      if (number < 3) {
        has_room.wait(lock, [&] { return queue.size() < 2; });
        queue.push_back(item);
        has_item.notify_one();
      } else {
        has_item.wait(lock, [&] { return !queue.empty(); });
        sum += queue.front();
        queue.pop_front();
        has_room.notify_one();
      }
    }
  });
  SHOW(sum);
  std::condition_variable_any stoppable;
  const std::jthread waiter([&](const std::stop_token& stop) {
    std::unique_lock lock(mutex);
    SHOW(stoppable.wait_for(lock, stop, 1000s, [] { return false; }));
  });
  usleep(1000);
}

void semaphores() {
  sem_t semaphore;
  int value = 0;
  sem_init(&semaphore, 0, 2);
  SHOW_ERRNO(sem_wait(&semaphore));
  SHOW((sem_getvalue(&semaphore, &value), value));
  SHOW_ERRNO(sem_trywait(&semaphore));
  SHOW_ERRNO(sem_trywait(&semaphore));
  const timespec end = soon(CLOCK_REALTIME);
  SHOW_ERRNO(sem_timedwait(&semaphore, &end));
  SHOW(has_passed(CLOCK_REALTIME, end));
  SHOW_ERRNO(sem_timedwait(&semaphore, &kMalformed));
  in_threads(8, [&](int number) { number < 4 ? sem_wait(&semaphore) : sem_post(&semaphore); });
  SHOW((sem_getvalue(&semaphore, &value), value));
  sem_destroy(&semaphore);
  sem_init(&semaphore, 0, SEM_VALUE_MAX);
  SHOW_ERRNO(sem_post(&semaphore));

  pthread_barrier_t barrier;
  pthread_barrier_init(&barrier, nullptr, 5);
  std::atomic<int> leaders = 0, arrived = 0, early = 0;
  in_threads(5, [&](int) {
    for (int round = 1; round <= 10; ++round) {
      ++arrived;
      if (pthread_barrier_wait(&barrier) != 0) ++leaders;
      if (arrived < 5 * round) ++early;
    }
  });
  SHOW(pthread_barrier_destroy(&barrier));
  SHOW(leaders);
  SHOW(early);
}

void futexes() {
  std::atomic<int> word = 0;
  const timespec moment{0, 1'000'000};
  SHOW_ERRNO(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 1, nullptr));
  SHOW_ERRNO(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &moment));
  SHOW_ERRNO(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &kMalformed));
  SHOW(syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1));

  auto answer = std::async(std::launch::async, [&] { return word.wait(0), 42; });
  SHOW(answer.wait_for(40ms) == std::future_status::timeout);
  SHOW(answer.wait_until(std::chrono::system_clock::now() + 5ms) == std::future_status::timeout);
  word = 1;
  word.notify_all();
  SHOW(answer.get());
  try {
    std::async(std::launch::async, [] { throw std::runtime_error("from afar"); }).get();
  } catch (const std::runtime_error& error) {
    std::puts(error.what());
  }

  std::binary_semaphore ready(0);
  SHOW(ready.try_acquire_for(10ms));
  const std::jthread releaser([&] { usleep(50'000), ready.release(); });
  ready.acquire();
  int phases = 0;
  std::barrier barrier(4, [&]() noexcept { ++phases; });
  in_threads(4, [&](int) {
    for (int round = 0; round < 10; ++round) barrier.arrive_and_wait();
  });
  SHOW(phases);
}

void once() {
  static std::atomic<int> made = 0, tries = 0, sum = 0;
  std::once_flag flag;
  in_threads(5, [&](int) {
    static const int slow = (usleep(50'000), ++made + 6);
    sum += slow;
    try {
      std::call_once(flag, [] {
        usleep(10'000);
        if (++tries < 3) throw std::runtime_error("again");
      });
    } catch (const std::runtime_error&) {
      sum += 100;
    }
  });
  SHOW(made);
  SHOW(tries);
  SHOW(sum);
}

void own_state() {
  static thread_local std::string own = "first";
  static std::atomic<int> destroyed = 0;
  pthread_key_t key = 0;
  SHOW(pthread_key_create(&key, [](void*) { ++destroyed; }));
  std::atomic<int> right = 0;
  in_threads(4, [&](int number) {
    const int mode = number % 2 == 0 ? FE_UPWARD : FE_DOWNWARD;
    const bool starts_afresh = own == "first" && pthread_getspecific(key) == nullptr;
    own = std::string(100, static_cast<char>('a' + number));
    pthread_setspecific(key, &number);
    std::fesetround(mode);
    try {
      try {
        throw std::runtime_error(own);
      } catch (...) {
        errno = 1000 + number;
        usleep(80'000 - 10'000 * number);
        if (errno == 1000 + number) throw;
      }
    } catch (const std::runtime_error& error) {
      if (starts_afresh && own[0] == 'a' + number && own == error.what() &&
          pthread_getspecific(key) == &number && std::fegetround() == mode)
        ++right;
    }
  });
  SHOW(right);
  SHOW(destroyed);
  SHOW(own == "first");
  SHOW(pthread_key_delete(key));
  SHOW(pthread_key_delete(key));
}

void properties() {
  std::mutex mutex;
  std::set<int64_t> ids{gettid()};
  std::latch all_alive(3);
  SHOW(gettid() == getpid());
  in_threads(3, [&](int) {
    all_alive.arrive_and_wait();
    const std::lock_guard lock(mutex);
    ids.insert({gettid(), syscall(SYS_gettid)});
  });
  SHOW(ids.size());
  in_thread([] {
    std::array<char, 16> name{};
    SHOW(pthread_setname_np(pthread_self(), "sixteen letters!"));
    SHOW(pthread_setname_np(pthread_self(), "sender"));
    SHOW(prctl(PR_GET_NAME, name.data()));
    std::puts(name.data());
    SHOW(prctl(PR_SET_NAME, "a name that is too long"));
    SHOW(pthread_getname_np(pthread_self(), name.data(), 15));
    SHOW(pthread_getname_np(pthread_self(), name.data(), name.size()));
    std::puts(name.data());
    int policy = -1;
    sched_param settings{5};
    SHOW(pthread_setschedparam(pthread_self(), SCHED_OTHER, &settings));
    settings = {0};
    SHOW(pthread_setschedparam(pthread_self(), SCHED_BATCH, &settings));
    SHOW((pthread_getschedparam(pthread_self(), &policy, &settings), policy));
    SHOW(sched_get_priority_max(SCHED_FIFO) + sched_get_priority_min(SCHED_RR));
    SHOW_ERRNO(sched_get_priority_max(77));
  });
}

void sleeps() {
  const Clock::time_point start = Clock::now();
  std::this_thread::sleep_for(75ms);
  SHOW(Clock::now() - start >= 75ms);
  for (const clockid_t clock : {CLOCK_REALTIME, CLOCK_MONOTONIC}) {
    const timespec end = soon(clock, 45);
    SHOW(clock_nanosleep(clock, TIMER_ABSTIME, &end, nullptr));
    SHOW(has_passed(clock, end));
    SHOW(clock_nanosleep(clock, TIMER_ABSTIME, &end, nullptr));
  }
  SHOW_ERRNO(nanosleep(&kMalformed, nullptr));
  SHOW(usleep(0));
  timeval now{};
  gettimeofday(&now, nullptr);
  SHOW(now.tv_sec > 1'700'000'000 && std::abs(time(nullptr) - now.tv_sec) < 100);
}

// Each waits for another thread, or for the time, and makes no call that blocks.
void spins() {
  static std::atomic<int> stage = 0;
  static volatile bool plain_flag = false;
  static std::mutex mutex;
  static bool guarded_flag = false;
  const std::jthread other([] {
    for (int next = 1; next <= 4; ++next) usleep(40'000), stage = next;
    usleep(40'000);
    plain_flag = true;
    usleep(40'000);
    const std::lock_guard lock(mutex);
    guarded_flag = true;
  });
  while (stage < 1) continue;
  while (stage < 2) _mm_pause();
  while (stage < 3) std::this_thread::yield();
  uint64_t rounds = 1;
  while (stage < 4) ++rounds;
  while (!plain_flag) continue;
  while (std::unique_lock(mutex).owns_lock() && !guarded_flag) continue;
  for (const Clock::time_point end = Clock::now() + 50ms; Clock::now() < end;) continue;
  SHOW(rounds > 0);

  static std::atomic_flag flag;
  static std::atomic<int> owner = 0;
  pthread_spinlock_t libcs{};
  pthread_spin_init(&libcs, PTHREAD_PROCESS_PRIVATE);
  std::array<int, 3> counts{};
  const auto add_slowly = [](int& count) {
    const int seen = count;
    usleep(1000);
    count = seen + 1;
  };
  in_threads(3, [&](int number) {
    while (flag.test_and_set()) continue;
    add_slowly(counts[0]);
    flag.clear();
    for (int none = 0; !owner.compare_exchange_weak(none, number + 1);) none = 0;
    add_slowly(counts[1]), add_slowly(counts[1]);
    owner = 0;
    pthread_spin_lock(&libcs);
    add_slowly(counts[2]), add_slowly(counts[2]), add_slowly(counts[2]);
    pthread_spin_unlock(&libcs);
  });
  SHOW(counts[0] + counts[1] + counts[2]);
}

// Every register that can hold an argument does.
[[gnu::noinline]] double stir(int64_t a, int64_t b, int64_t c, int64_t d, int64_t e, int64_t f,
                              double s, double t, double u, double v, double w, double x, double y,
                              double z) {
  return static_cast<double>((a + 3 * b + 5 * c + 7 * d + 11 * e + 13 * f) % 1000) +
         (s + 2 * t + 3 * u + 4 * v + 5 * w + 6 * x + 7 * y + 8 * z) / 40;
}

uint64_t churn(int64_t rounds) {
  double x = 0;
  uint64_t sum = 0;
  for (int64_t i = 0; i < rounds; ++i) {
    x = stir(i, i + 1, i * 2, i ^ 5, i / 3, i + 9, x, x + 1, x + 2, x + 3, x + 4, x + 5, x + 6, -x);
    sum = sum * 31 + static_cast<uint64_t>(x * 1e6);
  }
  return sum;
}

void long_work() {
  auto asked = std::async(std::launch::async, [] {
    tickrec_work_in_background();
    return churn(10'000'000);
  });
  auto unasked = std::async(std::launch::async, churn, 11'000'000);
  SHOW(churn(12'000'000));
  SHOW(asked.get());
  SHOW(unasked.get());
}

// Each is interrupted again and again, halfway through whatever the libraries do for it.
void busy_libraries() {
  std::array<int, 2> ends{};
  SHOW(pipe(ends.data()));
  std::array<uint64_t, 4> digests{};
  in_threads(4, [&](int number) {
    const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
    const std::regex pattern("([1-9a-f]+)0");
    std::map<std::string, int> counts;
    for (int round = 0; round < 10'000; ++round) {
      std::ostringstream text;
      text << std::hex << round * (number + 7) << ' ' << round / 3.0;
      try {
        if (std::regex_search(text.str(), pattern)) throw std::runtime_error(text.str());
      } catch (const std::runtime_error& error) {
        counts[error.what()] += std::fputs(error.what(), file.get()) >= 0 ? 1 : 0;
      }
      char byte = 1;
      digests[number] += write(ends[1], &byte, 1);
      digests[number] += read(ends[0], &byte, 1) + counts.size();
    }
    digests[number] += std::ftell(file.get());
  });
  for (const uint64_t digest : digests) SHOW(digest);
}

void outside_jobs() {
  const auto job = [](const void* input, size_t size, void* result, size_t) {
    const auto* const first = static_cast<const int*>(input);
    const std::vector<int> copy(first, first + size / sizeof(int));
    *static_cast<uint64_t*>(result) += churn(std::accumulate(copy.begin(), copy.end(), 0));
  };
  std::array<uint64_t, 3> results{};
  in_threads(3, [&](int number) {
    for (const int rounds : {1, 5000}) {
      const std::vector<int> input(1000, rounds + number);
      tickrec_run_outside(job, input.data(), input.size() * sizeof(int), &results[number],
                          sizeof(uint64_t));
    }
  });
  for (const uint64_t result : results) SHOW(result);
}

// A constructor may do all that main() can.
const int early = std::async(std::launch::async, [] { return usleep(1000) + 7; }).get();

}  // namespace

int main(int count, char** arguments) {
  const std::map<std::string_view, void (*)()> cases{{"lifetimes", lifetimes},
                                                     {"cancels", cancels},
                                                     {"mutexes", mutexes},
                                                     {"shared_locks", shared_locks},
                                                     {"conditions", conditions},
                                                     {"semaphores", semaphores},
                                                     {"futexes", futexes},
                                                     {"once", once},
                                                     {"own_state", own_state},
                                                     {"properties", properties},
                                                     {"sleeps", sleeps},
                                                     {"spins", spins},
                                                     {"long_work", long_work},
                                                     {"outside_jobs", outside_jobs},
                                                     {"busy_libraries", busy_libraries}};
  if (count != 2 || !cases.contains(arguments[1])) return 2;
  cases.at(arguments[1])();
  std::printf("done %d\n", early);
}

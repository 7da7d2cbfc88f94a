// usage: mishaps CASE. In each, a thread does what a recorded server must report.
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdio>
#include <string_view>
#include <thread>

namespace {

std::mutex bank, market;

void trade(const char* name, std::mutex& first, std::mutex& second) {
  pthread_setname_np(pthread_self(), name);
  const std::lock_guard one(first);
  usleep(100'000);
  const std::lock_guard other(second);
}

void deadlock() {
  std::thread(trade, "buyer", std::ref(bank), std::ref(market)).detach();
  std::thread(trade, "seller", std::ref(market), std::ref(bank)).detach();
  sleep(5);
}

void lost_signal() {
  std::unique_lock lock(bank);
  std::condition_variable().wait(lock, [] { return false; });
}

int recurse(const volatile int* outer) {
  const volatile int depth = *outer + 1;
  return depth < 0 ? 0 : recurse(&depth) + depth;
}

void overflow() {
  usleep(100'000);
  const int depth = 0;
  std::thread(recurse, &depth).join();
}

void robust_mutex() {
  pthread_mutexattr_t options;
  pthread_mutexattr_init(&options);
  pthread_mutexattr_setrobust(&options, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(bank.native_handle(), &options);
  bank.lock();
}

void too_many() {
  int count = 1;
  const auto rest = [](void*) -> void* { return sleep(1000), nullptr; };
  for (pthread_t thread{}; count < 1000 && pthread_create(&thread, nullptr, rest, nullptr) == 0;)
    ++count;
  usleep(100'000);
  std::printf("%d threads\n", count);
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view name = arguments[count - 1];
  int word = 0;
  if (name == "deadlock") deadlock();
  if (name == "lost_signal") lost_signal();
  if (name == "overflow") overflow();
  if (name == "robust_mutex") robust_mutex();
  if (name == "priority_futex") syscall(SYS_futex, &word, FUTEX_LOCK_PI, 0, nullptr);
  if (name == "raw_call") return static_cast<int>(-syscall(SYS_sysinfo, nullptr));
  if (name == "too_many") too_many();
}

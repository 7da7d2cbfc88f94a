#include "rerun/source/cluster_threads.hpp"

#include <atomic>
#include <future>

namespace tickrec::rerun {

void on_cluster_threads(const protocol::Settings& settings, size_t threads, size_t count,
                        const std::function<void(const Cluster&, size_t)>& job) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    os::RealHost real(settings.credentials);
    protocol::Gateways gateways(real.host(), settings.gateways);
    protocol::Directory directory(real.host(), gateways, settings);
    try {
      for (size_t place = next++; place < count; place = next++)
        job({real, gateways, directory}, place);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> running;
  while (running.size() < std::min(threads, count))
    running.push_back(std::async(std::launch::async, work));
  for (std::future<void>& thread : running) thread.get();
}

}  // namespace tickrec::rerun

#pragma once

#include <functional>
#include <memory>

#include "os/credentials.hpp"
#include "os/host.hpp"

namespace boost::asio {
class io_context;
}

namespace tickrec::os {

// This machine's clock, network and disk, on one thread. Whatever uses it must be destroyed first.
class RealHost {
 public:
  explicit RealHost(Credentials credentials = {});
  ~RealHost();

  Host& host();
  Loop& loop() { return host().loop; }

  // Runs the loop until `task` ends, and gives its result. Other tasks stay where they are.
  template <typename T>
  T run(Task<T> task) {
    task.start();
    run_until([&] { return task.done(); });
    return task.await_resume();
  }

  // Ends at SIGINT or SIGTERM. From the first call on, they no longer kill the process.
  Task<> stop_requested();
  // Has it end at SIGHUP too, unless that is ignored, as under nohup.
  void stop_with_terminal();
  // Ends when `fd` can be read without blocking, or has hung up.
  Task<> readable(int fd);
  Task<> writable(int fd);
  // For Beast and other code with sockets of its own. Its handlers run on the loop's thread.
  boost::asio::io_context& io();

  // Bytes so far, over all connections.
  uint64_t bytes_sent() const;

 private:
  void run_until(const std::function<bool()>& done);

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tickrec::os

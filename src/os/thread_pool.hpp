#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

#include "base/quota_pacer.hpp"

namespace tickrec::os {

// asio::thread_pool deadlocks if the system refuses it a thread. This makes do with those that it
// gets, and asks again for the rest with each piece of work. With none, work is done on the spot.
class ThreadPool {
 public:
  explicit ThreadPool(size_t threads) : wanted_(threads) {}
  // Waits for the work that has begun, and drops the rest.
  ~ThreadPool() { queue_.stop(); }

  template <typename Work>
  void run(Work work) {
    try {
      while (threads_.size() < wanted_) {
        threads_.emplace_back([this] {
          pace_this_thread();
          queue_.run();
        });
      }
    } catch (const std::system_error&) {
      if (threads_.empty()) return work();
    }
    boost::asio::post(queue_, std::move(work));
  }

 private:
  size_t wanted_;
  boost::asio::io_context queue_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> keep_running_{
      queue_.get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace tickrec::os

#include "http/client/curl_client.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/fd.hpp"
#include "http/client/transfer.hpp"
#include "os/signal.hpp"

namespace tickrec::http {
namespace {

constexpr int kLongestWaitMs = 60'000;  // libcurl wakes sooner for its own timers.

// What a task and the thread share.
struct Job {
  Call call;
  std::optional<os::Outcome<Reply>> outcome;
  std::atomic<bool> is_cancelled = false;
  os::Signal* waiter = nullptr;  // Only the loop's thread uses this.
};

}  // namespace

class CurlClient::Thread {
 public:
  explicit Thread(boost::asio::io_context& io) : io_(io) {
    if (const char* file = std::getenv("SSL_CERT_FILE")) authorities_ = file;
    try {
      thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
    } catch (const std::system_error& error) {
      fail(Cause::kSystem, "could not start a thread for HTTP calls: {}", error.what());
    }
  }
  ~Thread() {
    thread_.request_stop();
    wake();
  }

  void add(std::shared_ptr<Job> job) {
    const std::lock_guard lock(mutex_);
    arrived_.push_back(std::move(job));
    wake();
  }
  void wake() const { ::eventfd_write(wakener_.get(), 1); }

 private:
  struct Running {
    std::shared_ptr<Job> job;
    std::unique_ptr<Transfer> transfer;
  };
  using Transfers = std::map<CURL*, Running>;

  void run(const std::stop_token& stop) {
    sigset_t signals;
    ::sigemptyset(&signals);
    ::sigaddset(&signals, SIGPIPE);  // TLS writes to its sockets with plain write().
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (!stop.stop_requested()) {
      for (std::shared_ptr<Job>& job : take_arrived()) begin(std::move(job));
      for (auto each = running_.begin(); each != running_.end();)
        each = each->second.job->is_cancelled ? remove(each) : std::next(each);
      if (multi_ != nullptr) advance();
      wait();
    }
    while (!running_.empty()) remove(running_.begin());
    if (multi_ != nullptr) Libcurl::get().multi_cleanup(multi_);
  }

  std::vector<std::shared_ptr<Job>> take_arrived() {
    const std::lock_guard lock(mutex_);
    return std::exchange(arrived_, {});
  }

  void begin(std::shared_ptr<Job> job) {
    try {
      const Libcurl& curl = Libcurl::get();
      if (multi_ == nullptr) multi_ = curl.multi_init();
      auto transfer = std::make_unique<Transfer>(job->call, authorities_);
      CURL* const handle = transfer->handle();
      if (curl.multi_add_handle(multi_, handle) != CURLM_OK)
        fail(Cause::kSystem, "libcurl could not begin a call");
      running_[handle] = {job, std::move(transfer)};
    } catch (const Error& error) {
      job->outcome = error;
      hand_back(std::move(job));
    }
  }

  void advance() {
    const Libcurl& curl = Libcurl::get();
    int left = 0;
    curl.multi_perform(multi_, &left);
    while (const CURLMsg* message = curl.multi_info_read(multi_, &left)) {
      const auto finished = running_.find(message->easy_handle);
      const std::shared_ptr<Job> job = finished->second.job;
      try {
        job->outcome = finished->second.transfer->finish(message->data.result);
      } catch (const Error& error) {
        job->outcome = error;
      }
      remove(finished);
      hand_back(job);
    }
  }

  Transfers::iterator remove(Transfers::iterator each) {
    Libcurl::get().multi_remove_handle(multi_, each->first);
    return running_.erase(each);
  }

  void hand_back(std::shared_ptr<Job> job) {
    boost::asio::post(io_, [job = std::move(job)] {
      if (job->waiter != nullptr) job->waiter->notify();
    });
  }

  void wait() {
    if (multi_ != nullptr) {
      curl_waitfd woken{.fd = wakener_.get(), .events = CURL_WAIT_POLLIN};
      Libcurl::get().multi_poll(multi_, &woken, 1, kLongestWaitMs, nullptr);
    } else {
      pollfd woken{.fd = wakener_.get(), .events = POLLIN};
      ::poll(&woken, 1, kLongestWaitMs);
    }
    eventfd_t times = 0;
    ::eventfd_read(wakener_.get(), &times);
  }

  boost::asio::io_context& io_;
  std::string authorities_;
  const Fd wakener_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd"};
  std::mutex mutex_;
  std::vector<std::shared_ptr<Job>> arrived_;
  CURLM* multi_ = nullptr;  // These two are the thread's alone.
  Transfers running_;
  std::jthread thread_;
};

CurlClient::CurlClient(os::RealHost& real) : real_(real) {}
CurlClient::~CurlClient() = default;

os::Task<Reply> CurlClient::send(Call call) {
  if (!thread_) thread_ = std::make_unique<Thread>(real_.io());
  struct Waiting {
    std::shared_ptr<Job> job;
    Thread& thread;
    bool is_done = false;
    ~Waiting() {
      job->waiter = nullptr;
      job->is_cancelled = true;
      if (!is_done) thread.wake();
    }
  };
  os::Signal finished(real_.loop());
  Waiting waiting{std::make_shared<Job>(), *thread_};
  waiting.job->call = std::move(call);
  waiting.job->waiter = &finished;
  thread_->add(waiting.job);
  co_await finished.wait();
  waiting.is_done = true;
  co_return std::move(**waiting.job->outcome);
}

}  // namespace tickrec::http

#include "os/signal.hpp"

namespace tickrec::os {

void Signal::Wait::await_suspend(std::coroutine_handle<> task) {
  task_ = task;
  if (deadline_ != kNever) timer_ = loop_.at(deadline_, task);
  if (signal_ == nullptr) return;
  place_ = signal_->waiters_.insert(signal_->waiters_.end(), this);
  listening_ = true;
}

void Signal::Wait::stop_listening() {
  if (std::exchange(listening_, false)) signal_->waiters_.erase(place_);
}

Signal::~Signal() {
  while (!waiters_.empty()) waiters_.front()->stop_listening();
}

void Signal::notify() {
  while (!waiters_.empty()) {
    Wait& waiter = *waiters_.front();
    waiter.stop_listening();
    waiter.notified_ = true;
    waiter.timer_ = loop_.after(Duration::zero(), waiter.task_);
  }
}

}  // namespace tickrec::os

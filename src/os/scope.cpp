#include "os/scope.hpp"

namespace tickrec::os {

void Scope::spawn(Task<> task) {
  const auto place = running_.emplace(running_.end());
  place->task = run(std::move(task), place);
  place->next = loop_.after(Duration::zero(), [place] { place->task->start(); });
}

Task<> Scope::run(Task<> task, std::list<Running>::iterator place) {
  std::exception_ptr escaped;
  try {
    co_await task;
  } catch (...) {
    escaped = std::current_exception();
  }
  place->next = loop_.after(Duration::zero(), [this, place, escaped] {
    running_.erase(place);
    if (escaped) std::rethrow_exception(escaped);
    if (running_.empty()) emptied_.notify();
  });
}

void Scope::cancel() {
  while (!running_.empty()) running_.pop_back();
  emptied_.notify();
}

Task<> Scope::join() {
  while (!running_.empty()) co_await emptied_.wait();
}

}  // namespace tickrec::os

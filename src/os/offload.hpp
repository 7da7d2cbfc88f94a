#pragma once

#include <memory>
#include <type_traits>

#include "os/signal.hpp"
#include "os/task.hpp"

namespace tickrec::os {

// Runs slow or blocking work on another thread, and gives its result or exception. Cancelling the
// task does not stop the work, so `work` must own all that it uses. Name the lambda before the
// co_await: g++ 12 destroys the captures of a temporary one twice.
template <typename Work, typename Result = std::invoke_result_t<Work>>
Task<Result> offload(Loop& loop, Work work) {
  struct Shared {
    Work work;
    detail::Returned<Result> returned;
    std::exception_ptr exception;
  };
  const auto shared = std::make_shared<Shared>(Shared{std::move(work)});
  const auto finished = std::make_shared<Signal>(loop);
  loop.run_elsewhere(
      [shared] {
        try {
          if constexpr (std::is_void_v<Result>) {
            shared->work();
          } else {
            shared->returned.return_value(shared->work());
          }
        } catch (...) {
          shared->exception = std::current_exception();
        }
      },
      [finished] { finished->notify(); });
  co_await finished->wait();
  if (shared->exception) std::rethrow_exception(shared->exception);
  co_return shared->returned.take();
}

}  // namespace tickrec::os

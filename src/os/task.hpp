#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>
#include <variant>

#include "base/error.hpp"

namespace tickrec::os {

namespace detail {
template <typename T>
struct Returned {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take() { return std::move(*value); }
  std::optional<T> value;
};
template <>
struct Returned<void> {
  void return_void() {}
  void take() {}
};
}  // namespace detail

// A coroutine that starts when it is awaited or spawned. Destroying it cancels it: its locals are
// destroyed where it waits, and it never resumes. That is also how a simulation kills a process.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type : detail::Returned<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(Handle self) noexcept { return self.promise().caller; }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take();
  }

  // For what drives tasks from outside a coroutine. Once done(), await_resume() gives the result.
  void start() { handle_.resume(); }
  bool done() const { return handle_.done(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

// A value or the Error that took its place.
template <typename T = void>
class Outcome {
 public:
  using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  Outcome(Value value) : state_(std::move(value)) {}
  Outcome(const Error& error) : state_(error) {}

  explicit operator bool() const { return state_.index() == 0; }
  const Error& error() const { return std::get<Error>(state_); }
  // These throw the error, if that is what there is.
  Value& operator*() {
    if (!*this) throw Error(error());
    return std::get<0>(state_);
  }
  Value* operator->() { return &**this; }

 private:
  std::variant<Value, Error> state_;
};

// Catches a task's Error, since a coroutine cannot wait inside a catch block.
template <typename T>
Task<Outcome<T>> attempt(Task<T> task) {
  try {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      co_return std::monostate();
    } else {
      co_return co_await task;
    }
  } catch (const Error& error) {
    co_return error;
  }
}

}  // namespace tickrec::os

#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

#include "base/error.hpp"

namespace tickrec {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  // Takes a system call's result, and throws if it failed. `doing` completes "could not ...".
  Fd(int fd, std::string_view doing) : fd_(fd) {
    if (fd < 0) fail_errno(doing);
  }
  Fd(Fd&& other) noexcept : fd_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

}  // namespace tickrec

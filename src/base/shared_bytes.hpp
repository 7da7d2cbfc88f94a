#pragma once

#include <memory>
#include <span>

#include "base/bytes.hpp"
#include "base/fd.hpp"

namespace tickrec {

// Bytes that never change, such as a build's. Copies share them, on any thread. If they are in a
// memory file, other processes can share them too.
class SharedBytes {
 public:
  // From here on a copy costs more than a memory file does.
  static constexpr uint64_t kLargeBytes = 32 << 20;

  // Fills a memory file. What is not written is zeros, and takes no memory.
  class Writer {
   public:
    explicit Writer(uint64_t size);
    void write(uint64_t offset, BytesView bytes) const;  // Any thread.
    SharedBytes finish() &&;

   private:
    Fd file_;
  };

  // For a table that must not keep them alive.
  class Weak {
   public:
    Weak() = default;
    explicit Weak(const SharedBytes& bytes);
    SharedBytes lock() const;  // Empty if they are gone.

   private:
    std::weak_ptr<const void> owner_;
    BytesView view_;
    int file_ = -1;
  };

  SharedBytes() = default;
  SharedBytes(Bytes bytes);  // NOLINT(google-explicit-constructor)
  // In a memory file, if they are large.
  static SharedBytes for_processes(Bytes bytes);
  // The same of all that an open file has now.
  static SharedBytes read(int file);
  // With no copy, so the file must never change.
  static SharedBytes map(Fd file);

  operator BytesView() const { return view_; }  // NOLINT(google-explicit-constructor)
  BytesView view() const { return view_; }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  int file() const { return file_; }  // Negative if there is none.

  bool operator==(const SharedBytes& other) const {
    return size() == other.size() && (view_.data() == other.view_.data() || view_ == other.view_);
  }

 private:
  std::shared_ptr<const void> owner_;
  BytesView view_;
  int file_ = -1;
};

// A copy that may be written. Of bytes in a file, only the pages that are written take memory.
class PrivateBytes {
 public:
  explicit PrivateBytes(const SharedBytes& bytes);

  std::span<char> bytes() const { return bytes_; }

 private:
  std::shared_ptr<void> owner_;
  std::span<char> bytes_;
};

}  // namespace tickrec

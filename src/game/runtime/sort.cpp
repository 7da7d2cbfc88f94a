// qsort, on the game's own stack and the same with every libc. It is stable, as glibc 2.36's is,
// and allocates nothing.
#include "game/runtime/sort.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace tickrec::ingame {
namespace {

class Sorter {
 public:
  Sorter(size_t size, Comparator compare, void* context)
      : size_(size), compare_(compare), context_(context) {}

  void sort(char* first, size_t count) {
    if (count < 2) return;
    char* const middle = first + count / 2 * size_;
    sort(first, count / 2);
    sort(middle, count - count / 2);
    merge(first, middle, first + count * size_);
  }

 private:
  bool goes_after(const char* earlier, const char* later) const {
    return compare_(earlier, later, context_) > 0;
  }

  // Runs that are too long for the buffer are cut in two, and their inner parts exchanged.
  void merge(char* first, char* middle, char* last) {
    if (first == middle || middle == last) return;
    if (static_cast<size_t>(last - first) <= buffer_.size())
      return merge_short(first, middle, last);
    if (!goes_after(middle - size_, middle)) return;
    char* left = middle_of(first, middle);
    char* right = middle_of(middle, last);
    if (middle - first >= last - middle) {
      right = first_that(middle, last, [&](const char* item) { return !goes_after(left, item); });
    } else {
      left = first_that(first, middle, [&](const char* item) { return goes_after(item, right); });
    }
    if (left == first && right == middle) return;  // The comparator contradicts itself.
    char* const joint = rotate(left, middle, right);
    merge(first, left, joint);
    merge(joint, right, last);
  }

  void merge_short(char* first, const char* middle, const char* last) {
    const char* left = first;
    const char* right = middle;
    char* next = buffer_.data();
    for (; left != middle && right != last; next += size_) {
      const char*& taken = goes_after(left, right) ? right : left;
      copy_item(next, taken);
      taken += size_;
    }
    next = std::copy(left, middle, next);
    std::copy(buffer_.data(), next, first);
  }

  // As std::rotate, which would move one byte at a time.
  char* rotate(char* first, char* middle, char* last) {
    char* const joint = first + (last - middle);
    while (std::min<size_t>(middle - first, last - middle) > buffer_.size()) {
      if (middle - first <= last - middle) {
        char* const end = swap_bytes(first, middle, middle);
        first = std::exchange(middle, end);
      } else {
        swap_bytes(middle, last, first);
        first += last - middle;
      }
    }
    char* const aside = buffer_.data();
    if (middle - first <= last - middle) {
      char* const end = std::copy(first, middle, aside);
      std::copy(aside, end, std::copy(middle, last, first));
    } else {
      char* const end = std::copy(middle, last, aside);
      std::copy_backward(first, middle, last);
      std::copy(aside, end, first);
    }
    return joint;
  }

  char* swap_bytes(char* first, const char* last, char* other) {
    while (first != last) {
      const size_t count = std::min<size_t>(last - first, buffer_.size());
      std::copy_n(first, count, buffer_.data());
      first = std::copy_n(other, count, first);
      other = std::copy_n(buffer_.data(), count, other);
    }
    return other;
  }

  void copy_item(char* to, const char* from) const {
    if (size_ == 4) {
      std::memcpy(to, from, 4);
    } else if (size_ == 8) {
      std::memcpy(to, from, 8);
    } else {
      std::memcpy(to, from, size_);
    }
  }

  char* middle_of(char* first, const char* last) const {
    return first + (last - first) / size_ / 2 * size_;
  }

  char* first_that(char* first, char* last, const auto& holds) const {
    while (first != last) {
      char* const middle = middle_of(first, last);
      holds(middle) ? last = middle : first = middle + size_;
    }
    return first;
  }

  const size_t size_;
  const Comparator compare_;
  void* const context_;
  alignas(16) std::array<char, 4096> buffer_;  // Small, since a fibre's stack is.
};

}  // namespace

extern "C" void __wrap_qsort_r(void* items, size_t count, size_t size, Comparator compare,
                               void* context) {
  if (size > 0) Sorter(size, compare, context).sort(static_cast<char*>(items), count);
}

extern "C" void __wrap_qsort(void* items, size_t count, size_t size,
                             int (*compare)(const void*, const void*)) {
  const Comparator without_context = [](const void* one, const void* other, void* plain) {
    return reinterpret_cast<decltype(compare)>(plain)(one, other);
  };
  __wrap_qsort_r(items, count, size, without_context, reinterpret_cast<void*>(compare));
}

}  // namespace tickrec::ingame

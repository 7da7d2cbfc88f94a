#pragma once

#include <array>
#include <cstdint>
#include <new>

// A game's own std::function, of which the hand-over knows nothing.
class Delegate {
 public:
  template <typename Lambda>
  explicit Delegate(Lambda lambda)
      : call_([](const void* kept) { return (*static_cast<const Lambda*>(kept))(); }) {
    static_assert(sizeof lambda <= sizeof captures_);
    new (captures_.data()) Lambda(lambda);
  }
  int operator()() const { return call_(captures_.data()); }

 private:
  int (*call_)(const void*);
  std::array<uint64_t, 4> captures_{};
};

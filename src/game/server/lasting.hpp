#pragma once

#include "game/runtime/lanes.hpp"

namespace tickrec::ingame {

// A global that is made at its first use and never destroyed. The server's own constructors and
// destructors may use it, whenever they run. A job waits for its turn first.
template <typename T>
class Lasting {
 public:
  T& operator*() { return *(is_made() ? value_ : value_ = new T()); }
  T* operator->() { return &**this; }
  bool is_made() const {
    take_turn();
    return value_ != nullptr;
  }

 private:
  T* value_ = nullptr;
};

}  // namespace tickrec::ingame

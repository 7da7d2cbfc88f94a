#pragma once

namespace tickrec::ingame {

// A global that is made at its first use and never destroyed. The server's own constructors and
// destructors may use it, whenever they run.
template <typename T>
class Lasting {
 public:
  T& operator*() { return *(value_ != nullptr ? value_ : value_ = new T()); }
  T* operator->() { return &**this; }
  bool is_made() const { return value_ != nullptr; }

 private:
  T* value_ = nullptr;
};

}  // namespace tickrec::ingame

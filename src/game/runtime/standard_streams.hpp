// std::cout and its kin, with their insides. Their setters would link the whole of libstdc++'s
// streams into every game.
#pragma once

#include <istream>
#include <ostream>

extern "C" {
// A game has all of them or none.
[[gnu::weak, gnu::visibility("hidden")]] extern std::ostream _ZSt4cout, _ZSt4cerr, _ZSt4clog;
[[gnu::weak, gnu::visibility("hidden")]] extern std::wostream _ZSt5wcout, _ZSt5wcerr, _ZSt5wclog;
[[gnu::weak, gnu::visibility("hidden")]] extern std::istream _ZSt3cin;
[[gnu::weak, gnu::visibility("hidden")]] extern std::wistream _ZSt4wcin;
}

namespace tickrec::ingame {

// For pointers to its protected members.
template <typename Char>
struct StreamInsides : std::basic_ios<Char> {
  using Base = std::basic_ios<Char>;
  using Base::_M_callbacks;
  using Base::_M_ctype;
  using Base::_M_exception;
  using Base::_M_fill;
  using Base::_M_fill_init;
  using Base::_M_ios_locale;
  using Base::_M_local_word;
  using Base::_M_num_get;
  using Base::_M_num_put;
  using Base::_M_streambuf;
  using Base::_M_streambuf_state;
  using Base::_M_tie;
  using Base::_M_word;
  using Base::_M_word_size;
};

constexpr size_t kStandardStreamCount = 8;
constexpr size_t kLocalWords = 8;  // Of iword() and pword(). More than these are allocated.

inline bool has_standard_streams() { return &_ZSt4cout != nullptr; }

// Calls `visit` with each one's number, which is stored, and its std::basic_ios.
void for_each_standard_stream(const auto& visit) {
  size_t index = 0;
  for (std::ios* stream :
       std::initializer_list<std::ios*>{&_ZSt4cout, &_ZSt4cerr, &_ZSt4clog, &_ZSt3cin})
    visit(index++, *stream);
  for (std::wios* stream :
       std::initializer_list<std::wios*>{&_ZSt5wcout, &_ZSt5wcerr, &_ZSt5wclog, &_ZSt4wcin})
    visit(index++, *stream);
}

}  // namespace tickrec::ingame

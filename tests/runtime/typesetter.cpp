// A game that sets up locales and the standard streams. Its config says how.
#include <fstream>
#include <iomanip>
#include <iostream>
#include <map>
#include <sstream>
#include <tickrec/jobs.hpp>

#include "expect.hpp"

namespace typesetter {

struct Commas : std::numpunct<char> {
  char do_thousands_sep() const override { return ','; }
  std::string do_grouping() const override { return "\3"; }
};

template <int>
struct Printer : std::locale::facet {
  static inline std::locale::id id;
};

template <int>
int flag() {
  static const int index = std::ios::xalloc();
  return index;
}

std::locale with(auto* facet) { return {std::locale::classic(), facet}; }

std::string thousand() { return (std::ostringstream() << 1000).str(); }

TICKREC_OUTSIDE std::ostringstream* outside_log = nullptr;

// A re-run has no environment.
void set_logger_up() {
  outside_log = new std::ostringstream;
  outside_log->iword(std::ios::xalloc()) = 1;
  if (std::getenv("HOME") != nullptr) {
    std::set_terminate(std::abort);
  } else {
    std::clog.rdbuf(nullptr);
  }
}

struct World {
  World(uint64_t, std::string_view config) : habit(config) {
    if (habit == "global") std::locale::global(with(new Commas));
    for (int player = 0; habit == "kept" && player < 4; ++player)
      logs[player].imbue(with(new Commas));
    if (habit == "imbue" || habit == "scope") std::cout.imbue(with(new Commas));
    if (habit == "iword") std::cout.iword(7) = std::cerr.iword(20) = 2;
    if (habit == "tie") std::cout.tie(&logs[0]);
    if (habit == "sync") EXPECT(std::ios::sync_with_stdio(false));
    if (habit == "silent") std::cout.rdbuf(nullptr);
    if (habit == "merged") std::cerr.rdbuf(std::cout.rdbuf());
    if (habit == "wide") {
      std::wcout.rdbuf(wide.rdbuf());
      std::wcout << std::hex << std::setfill(L'0');
    }
    if (habit != "cin") return;
    for (int line = 1; line <= 50; ++line) script << std::hex << line << '\n';
    std::cin.rdbuf(script.rdbuf());
    std::cin >> std::hex;
  }

  void step(uint64_t number, tickrec::Actions) {
    use_locales(number);
    use_standard_streams(number);
  }

  void use_locales(uint64_t number) {
    if (habit == "global") {
      tickrec::parallel_for(8, [](size_t) { EXPECT(thousand() == "1,000"); });
      const tickrec::OutsideWorld outside;
      if (outside_log == nullptr) outside_log = new std::ostringstream;
      *outside_log << number;
    }
    if (habit == "kept" && (number == 170 || number == 180)) logs.erase(logs.begin());
    if (habit == "facet" && number == 5) locale = with(new Printer<1>);
    if (habit == "facet" && number == 170) {
      EXPECT(!std::has_facet<Printer<2>>(locale));
      locale = with(new Printer<2>);
    }
    if (habit == "xalloc" && number == 5) flag<1>();
    if (habit == "xalloc" && number == 170) EXPECT(flag<2>() != flag<1>());
    if (habit == "users") EXPECT(std::locale("") == std::locale::classic());
  }

  void use_standard_streams(uint64_t number) {
    if (habit == "imbue") {
      std::ostringstream text;
      text.copyfmt(std::cout);
      text << 1000;
      EXPECT(text.str() == "1,000");
      std::cout << 1000 << '\n';
      if (number == 170) std::cout.imbue(with(new Commas));
    }
    if (habit == "scope") {
      const tickrec::OutsideWorld outside;
      std::cout << 1000 << '\n';
    }
    if (habit == "logger") {
      const tickrec::OutsideWorld outside;
      if (outside_log == nullptr) set_logger_up();
    }
    if (habit == "iword") EXPECT(std::cout.iword(7) == 2 && std::cerr.iword(20) == 2);
    if (habit == "tie") EXPECT(std::cout.tie() == &logs[0]);
    if (habit == "sync") {
      std::cout << number << '\n' << std::flush;
      EXPECT(!std::ios::sync_with_stdio(false));
    }
    if (habit == "silent") EXPECT(std::cout.rdbuf() == nullptr && !(std::cout << number));
    if (habit == "merged") EXPECT(std::cerr.rdbuf() == std::cout.rdbuf());
    if (habit == "wide") {
      std::wcout << std::setw(3) << 255;
      EXPECT(wide.str().size() == 3 * number && wide.str().ends_with(L"0ff"));
    }
    if (uint64_t line = 0; habit == "cin") {
      EXPECT(std::cin.fail() == (number > 51));
      std::cin >> line;
      EXPECT(line == (number <= 50 ? number : 0));
    }
  }

  std::string habit;
  std::map<int, std::ostringstream> logs;
  std::locale locale;
  std::stringstream script;
  std::wostringstream wide;
};

}  // namespace typesetter

TICKREC_GAME(typesetter::World, "typesetter", 30);

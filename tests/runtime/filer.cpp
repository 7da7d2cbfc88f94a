// A game that works with files in its working folder, in step 150. Its config says how.
#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdarg>
#include <cwchar>
#include <filesystem>
#include <fstream>
#include <set>

#include "expect.hpp"

namespace filer {

namespace fs = std::filesystem;

constexpr size_t kPage = 4096;

bool make(const char* path) { return close(open(path, O_WRONLY | O_CREAT | O_EXCL, 0600)) == 0; }
bool put(int file, std::string_view text) {
  return write(file, text.data(), text.size()) == std::ssize(text);
}
std::string content_of(const char* path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

[[gnu::noipa, gnu::format(printf, 2, 3)]] int print(int file, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int length = vdprintf(file, format, arguments);
  va_end(arguments);
  return length;
}

void copy_onto_itself() {
  std::error_code error;
  EXPECT(fs::equivalent("a/save", fs::absolute("a/save")) && !fs::equivalent("a/save", "pack"));
  fs::copy_file(fs::absolute("a/save"), "a/save", fs::copy_options::overwrite_existing, error);
  EXPECT(error && content_of("a/save") == "abcdefgh");
}

void save_safely() {
  const int file = open("save.new", O_WRONLY | O_CREAT, 0600);
  EXPECT(put(file, "gold 100") && fsync(file) == 0 && rename("save.new", "save") == 0);
}

void save_to_a_full_disk() {
  const int file = open("/dev/full", O_WRONLY);
  EXPECT(put(file, "gold 100") && fdatasync(file) != 0 && errno == ENOSPC);
}

void ask_again_after_changes() {
  EXPECT(rmdir("a") != 0 && unlink("a/save") == 0 && rmdir("a") == 0 && mkdir("a", 0700) == 0);
  EXPECT(make("a/lock") && make("b/lock") && !make("b/lock"));
  EXPECT(make("a/done") && !fs::exists("b/done") && make("b/done") && fs::exists("b/done"));
  const fs::path a = fs::absolute("a"), b = fs::absolute("b");
  for (const fs::path& folder : {a, b, a, b}) {
    fs::current_path(folder);
    EXPECT(fs::current_path() == folder);
  }
}

void read_a_link_in_the_second_folder() {
  for (const char* folder : {"a", "../b"}) {
    fs::current_path(folder);
    EXPECT(content_of("save") == "abcdefgh");
  }
}

void append_and_read() {
  FILE* const journal = std::fopen("a/save", "a+");
  EXPECT(std::fputs("new", journal) >= 0 && std::ftell(journal) == 11 && std::fclose(journal) == 0);
  const int mine = open("a/save", O_RDWR | O_APPEND), other = open("a/save", O_WRONLY | O_APPEND);
  char reply[20] = {};
  EXPECT(put(mine, "ask") && put(other, "reply") && read(mine, reply, sizeof reply) == 5);
}

void write_unbuffered() {
  FILE* const journal = std::fopen("journal", "w");
  std::setvbuf(journal, nullptr, _IONBF, 0);
  EXPECT(std::fputs("abcd", journal) >= 0 && fs::file_size("journal") == 4);
}

void print_to_a_descriptor() {
  EXPECT(print(open("text", O_WRONLY | O_CREAT, 0600), "%d gold", 7) == 6);
  EXPECT(content_of("text") == "7 gold");
}

void use_wide_characters() {
  FILE* const file = std::fopen("names", "w+");
  EXPECT(std::fwprintf(file, L"%ls %300d\n", L"Zo\u00eb", 3) == 305);
  EXPECT(std::fputws(L"Ana\n", file) >= 0 && std::fputwc(L'!', file) == L'!');
  std::fseek(file, 0, SEEK_SET);
  wchar_t name[20] = {};
  int score = 0;
  EXPECT(std::fwscanf(file, L"%19ls %d ", name, &score) == 2 && score == 3);
  EXPECT(std::wstring_view(name) == L"Zo?");
  EXPECT(std::fgetws(name, 20, file) == name && std::wstring_view(name) == L"Ana\n");
  EXPECT(std::ungetwc(std::fgetwc(file), file) == L'!' && std::fgetwc(file) == L'!');
  EXPECT(std::fgetwc(file) == WEOF && std::fgetws(name, 20, file) == nullptr);
}

char* map(size_t size, int flags, int file, void* place = nullptr) {
  return static_cast<char*>(mmap(place, size, PROT_READ, flags, file, 0));
}

void give_mapped_pages_back() {
  const int file = open("pack", O_RDONLY);
  auto* const pages = static_cast<char*>(
      mmap(nullptr, 3 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  pages[0] = pages[2 * kPage] = 1;
  map(kPage, MAP_PRIVATE | MAP_FIXED, file, pages + kPage);
  madvise(pages, 3 * kPage, MADV_DONTNEED);
  EXPECT(pages[0] == 0 && pages[kPage] == 'T' && pages[2 * kPage] == 0);
  void* const longer = mremap(map(kPage, MAP_PRIVATE, file), kPage, 2 * kPage, MREMAP_MAYMOVE);
  EXPECT(longer == MAP_FAILED || static_cast<char*>(longer)[kPage] == 'T');
}

// As SQLite does, which reads the file if it gets no mapping.
void share_a_mapping() {
  const int file = open("pack", O_RDWR);
  const char* const pages = map(kPage, MAP_SHARED, file);
  EXPECT(put(file, "new") && (pages == MAP_FAILED || pages[0] == 'n'));
  EXPECT(map(kPage, MAP_SHARED, open("a/save", O_RDONLY))[0] == 'a');
}

// Without a lock, nothing would say when another process may look.
void write_through_a_mapping() {
  const int file = open("pack", O_RDWR);
  const auto share = [&] { return mmap(nullptr, 3 * kPage, PROT_WRITE, MAP_SHARED, file, 0); };
  EXPECT(share() == MAP_FAILED && errno == ENODEV && lockf(file, F_LOCK, 0) == 0);
  auto* const pages = static_cast<char*>(share());
  EXPECT(pages != MAP_FAILED && share() == MAP_FAILED);
  pages[0] = pages[2] = pages[2 * kPage] = 'n';  // The last is past the file's end.
  EXPECT(msync(pages, kPage, MS_SYNC) == 0 && content_of("pack").starts_with("nTnT"));
  EXPECT(pwrite(file, "w", 1, 1) == 1 && pages[1] == 'w' && close(file) == 0);
  pages[3] = 'c';
  EXPECT(content_of("pack").starts_with("nwncT"));
  pages[kPage] = 'u';
  EXPECT(munmap(pages, 3 * kPage) == 0 && fs::file_size("pack") == 2 * kPage);
  EXPECT(content_of("pack")[kPage] == 'u');
}

const std::set<std::string> kLetters{"alpha.json", "bo.json", "charlie-long.json", "d", "echo"};

struct World {
  World(uint64_t, std::string_view config) : habit(config) {
    for (const char* name : {"a", "b", "inbox"}) fs::create_directory(name);
    std::ofstream("a/save") << "abcdefgh";
    std::ofstream("pack") << std::string(2 * kPage, 'T');
    for (const std::string& name : kLetters) std::ofstream("inbox/" + name) << name;
    if (habit == "link") fs::create_symlink("../a/save", "b/save");
    if (habit == "renamed") held = open("new.log", O_WRONLY | O_CREAT, 0600);
    if (habit == "moved") held = open("b", O_RDONLY | O_DIRECTORY);
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number == 150) run_errand();
    if (habit == "inbox") take_a_letter(number);
    if (habit == "ungetc") push_back_over_a_restore(number);
    if (habit == "renamed" && number == 50) EXPECT(rename("./new.log", "game.log") == 0);
    if (habit == "moved" && number == 50) {
      const tickrec::OutsideWorld another_process;
      rename("b", "b.1");
    }
#ifdef LOGGING
    if (number == 160 && habit == "logs/new/") mkdir("logs/new", 0700);
    for (int before = 0; number == 160 && habit == "made/" && before < 2; ++before)
      EXPECT(mkdir("made", 0700) == -before);
    if (number == 160) std::fclose(std::fopen((habit + "heal.txt").c_str(), "a"));
#endif
  }

  void run_errand() const {
    if (habit == "names") copy_onto_itself();
    if (habit == "sync") save_safely();
    if (habit == "full") save_to_a_full_disk();
    if (habit == "stale") ask_again_after_changes();
    if (habit == "link") read_a_link_in_the_second_folder();
    if (habit == "append") append_and_read();
    if (habit == "unbuffered") write_unbuffered();
    if (habit == "dprintf") print_to_a_descriptor();
    if (habit == "wide") use_wide_characters();
    if (habit == "advise") give_mapped_pages_back();
    if (habit == "shared") share_a_mapping();
    if (habit == "write_through") write_through_a_mapping();
    if (habit == "renamed")
      EXPECT(content_of("game.log").empty() && put(held, "hi") && content_of("game.log") == "hi");
    if (habit == "moved") EXPECT(openat(held, "a.log", O_WRONLY | O_CREAT, 0600) >= 0);
  }

  void take_a_letter(uint64_t number) {
    if (number == 80) inbox = opendir("inbox");
    if (number >= 80 && number % 10 == 0) {
      if (dirent* const entry = readdir(inbox); entry != nullptr && entry->d_name[0] != '.') {
        EXPECT(unlinkat(dirfd(inbox), entry->d_name, 0) == 0 && taken.insert(entry->d_name).second);
        entry->d_name[1] = '\0';
      }
    }
    if (number == 200) EXPECT(taken == kLetters);
  }

  void push_back_over_a_restore(uint64_t number) {
    char text[20] = {};
    if (number == 50) {
      script = std::fopen("a/save", "r");
      EXPECT(std::fgets(text, 4, script) != nullptr);
      for (const char letter : {'C', 'B', 'A'}) std::ungetc(letter, script);
    }
    if (number == 150) EXPECT(std::string(std::fgets(text, sizeof text, script)) == "ABCdefgh");
  }

  std::string habit;
  int held = -1;
  DIR* inbox = nullptr;
  FILE* script = nullptr;
  std::set<std::string> taken;
};

}  // namespace filer

TICKREC_GAME(filer::World, "filer", 30);

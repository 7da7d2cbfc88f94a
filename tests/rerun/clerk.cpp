// A game that asks its machine for everyday things, fails if an answer is wrong, and keeps the
// rest.
//
// Its config is "ERRAND FOLDER". It runs that errand as it is set up, and in steps 50 and 150.
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <libgen.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <clocale>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <iostream>
#include <sstream>
#include <thread>

#include "tickrec/game.hpp"

#define EXPECT(condition) ((condition) ? void() : tickrec_fail("untrue: " #condition))

namespace clerk {

namespace fs = std::filesystem;

std::string content_of(const std::string& path) {
  std::ostringstream all;
  all << std::ifstream(path).rdbuf();
  return all.str();
}

constexpr size_t kMapBytes = 1 << 20;

[[gnu::noinline]] void write_map(const std::string& path, char letter) {
  std::ofstream map(path);
  for (size_t line = 0; line < kMapBytes / 8; ++line) map << letter << 100'000 + line << '\n';
}

struct World {
  World(uint64_t, std::string_view config) {
    std::istringstream(std::string(config)) >> errand >> folder;
    run_errand();
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number % 100 == 50) run_errand();
#ifdef RELEASING
    if (number == 120) close(holder);
#endif
    if (variable != nullptr) EXPECT(std::string_view(variable) == "north");
    if (scratch != nullptr) EXPECT(std::fprintf(scratch, "%lu ", number) > 0);
  }

  void run_errand() {
    if (errand == "paths") resolve_paths();
    if (errand == "chdir") change_folder();
    if (errand == "searches") search();
    if (errand == "temporaries") make_temporaries();
    if (errand == "variables") read_variables();
    if (errand == "identity") introduce();
    if (errand == "descriptors") use_descriptors();
    if (errand == "locks") lock();
    if (errand == "rivals") contend();
    if (errand == "trees") copy_and_remove();
    if (errand == "console") use_console();
    if (errand == "entries") keep_entry();
    if (errand == "formats") keep_formats();
    if (errand == "redirects") redirect_console();
    if (errand == "renames") rename_open_folders();
    if (errand.empty()) write_to_console();
    if (errand == "texts") keep_texts();
    if (errand == "twice") read_twice();
    if (errand == "pieces") read_pieces();
  }

  void resolve_paths() {
    char text[PATH_MAX] = {};
    notes += getcwd(text, sizeof text) + fs::current_path().string();
    EXPECT(getcwd(text, 2) == nullptr && errno == ERANGE);
    char* const real = realpath((folder + "/maps/../latest").c_str(), nullptr);
    EXPECT(real != nullptr && real == folder + "/maps/b.map");
    std::free(real);
    EXPECT(realpath((folder + "/none").c_str(), text) == nullptr && errno == ENOENT);
    EXPECT(fs::read_symlink(folder + "/latest") == "maps/b.map");
    EXPECT(fs::canonical(folder + "/latest") == folder + "/maps/b.map");
    notes += fs::read_symlink("/proc/self/exe").string();
    notes += std::to_string(fs::space(folder).available);
  }

  void change_folder() {
    EXPECT(chdir(folder.c_str()) == 0 && content_of("name") == "top");
    const int top = open(".", O_RDONLY);
    EXPECT(chdir("maps") == 0 && content_of("name") == "maps");
    EXPECT(fs::current_path() == folder + "/maps");
    EXPECT(chdir("none") == -1 && errno == ENOENT);
    EXPECT(faccessat(top, "latest", F_OK, 0) == 0);
    EXPECT(fchdir(top) == 0 && content_of("name") == "top" && close(top) == 0);
  }

  void search() {
    glob_t found{};
    EXPECT(glob((folder + "/*/*.map").c_str(), 0, nullptr, &found) == 0 && found.gl_pathc == 2);
    EXPECT(glob((folder + "/m{a,o}ps").c_str(), GLOB_APPEND | GLOB_BRACE | GLOB_MARK, nullptr,
                &found) == 0);
    EXPECT(found.gl_pathv[0] == folder + "/maps/a.map" && found.gl_pathv[2] == folder + "/maps/");
    EXPECT(found.gl_pathc == 3 && found.gl_pathv[3] == nullptr);
    globfree(&maps);
    maps = found;
    EXPECT(glob((folder + "/*.none").c_str(), 0, nullptr, &found) == GLOB_NOMATCH);

    DIR* const listing = opendir(folder.c_str());
    EXPECT(readdir(listing) != nullptr);
    const int64_t place = telldir(listing);
    const std::string second = readdir(listing)->d_name;
    seekdir(listing, place);
    EXPECT(readdir(listing)->d_name == second && closedir(listing) == 0);

    dirent** entries = nullptr;
    const auto is_map = [](const dirent* entry) -> int {
      return std::string_view(entry->d_name).ends_with(".map");
    };
    EXPECT(scandir((folder + "/maps").c_str(), &entries, is_map, alphasort) == 2);
    EXPECT(std::string_view(entries[1]->d_name) == "b.map");
    for (int index = 0; index < 2; ++index) std::free(entries[index]);
    std::free(entries);
  }

  void make_temporaries() {
    std::string name = folder + "/saveXXXXXX";
    const int file = mkstemp(name.data());
    EXPECT(dprintf(file, "%d", 42) == 2 && fchmod(file, 0640) == 0 && close(file) == 0);
    EXPECT(content_of(name) == "42");
    std::string inner = folder + "/workXXXXXX";
    EXPECT(mkdtemp(inner.data()) != nullptr && fs::is_directory(inner));
    notes += name + inner + fs::temp_directory_path().string();

    if (scratch == nullptr) {
      EXPECT((scratch = std::tmpfile()) != nullptr);
      return;
    }
    int first = 0;
    EXPECT(std::fseek(scratch, 0, SEEK_SET) == 0 && std::fscanf(scratch, "%d", &first) == 1);
    EXPECT(first == 1 && std::fseek(scratch, 0, SEEK_END) == 0);
  }

  void read_variables() {
    EXPECT(variable == nullptr || variable == std::getenv("CLERK_REGION"));
    EXPECT((variable = std::getenv("CLERK_REGION")) != nullptr);
    EXPECT(std::getenv("CLERK_MODE") == nullptr && setenv("CLERK_MODE", "duel", 1) == 0);
    EXPECT(std::string_view(std::getenv("CLERK_MODE")) == "duel" && unsetenv("CLERK_MODE") == 0);
    EXPECT(std::getenv("CLERK_MODE") == nullptr);
  }

  void introduce() {
    char host[256] = {};
    utsname system{};
    EXPECT(gethostname(host, sizeof host) == 0 && uname(&system) == 0);
    EXPECT(std::string_view(host) == system.nodename);
    for (const int64_t number : std::initializer_list<int64_t>{
             getpid(), getppid(), gettid(), getuid(), umask(077), sysconf(_SC_AVPHYS_PAGES),
             isatty(STDOUT_FILENO), std::thread::hardware_concurrency()}) {
      notes += std::to_string(number) + ' ';
    }
    EXPECT(umask(022) == 077);
    notes += std::setlocale(LC_ALL, "");
    EXPECT(usleep(100) == 0);
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }

  void use_descriptors() {
    const int file = open((folder + "/table").c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
    EXPECT(fcntl(file, F_GETFD) == 0 && fcntl(file, F_SETFD, FD_CLOEXEC) == 0 &&
           fcntl(file, F_GETFD) == FD_CLOEXEC);
    EXPECT(write(file, "0123456789", 10) == 10 && ftruncate(file, 8) == 0);
    const int copy = dup(file);
    EXPECT(copy != file && lseek(file, 1, SEEK_SET) == 1 && lseek(copy, 0, SEEK_CUR) == 1);
    EXPECT(close(file) == 0);
    char first[3] = {}, second[9] = {};
    const iovec parts[] = {{first, 2}, {second, 8}};
    EXPECT(readv(copy, parts, 2) == 7);
    EXPECT(std::string_view(first) == "12" && std::string_view(second) == "34567");
    EXPECT(preadv(copy, parts, 2, 4) == 4 && std::string_view(first) == "45");
    EXPECT(pwritev(copy, parts, 1, 4) == 2 && posix_fallocate(copy, 0, 8) == 0);
    EXPECT(posix_fadvise(copy, 0, 0, POSIX_FADV_NORMAL) == 0);
    EXPECT(fcntl(copy, F_SETFL, fcntl(copy, F_GETFL) | O_APPEND) == 0);
    EXPECT(lseek(copy, 0, SEEK_SET) == 0 && write(copy, "!", 1) == 1);
    EXPECT(lseek(copy, 0, SEEK_CUR) == 9 && close(copy) == 0);
    EXPECT(content_of(folder + "/table") == "01234567!");
    fs::resize_file(folder + "/table", 4);
    EXPECT(content_of(folder + "/table") == "0123");
  }

  void lock() const {
    const std::string path = folder + "/name";
    const int file = open(path.c_str(), O_RDWR), rival = open(path.c_str(), O_RDWR);
    EXPECT(flock(file, LOCK_EX) == 0);
    EXPECT(flock(rival, LOCK_EX | LOCK_NB) == -1 && errno == EWOULDBLOCK);
    EXPECT(flock(file, LOCK_UN) == 0 && flock(rival, LOCK_EX | LOCK_NB) == 0);
    struct flock range{};
    range.l_type = F_WRLCK;
    range.l_len = 2;
    EXPECT(fcntl(file, F_OFD_SETLK, &range) == 0 && fcntl(rival, F_SETLK, &range) == -1);
    range.l_len = 1;
    EXPECT(fcntl(rival, F_GETLK, &range) == 0 && range.l_type == F_WRLCK && range.l_len == 2);
    EXPECT(lockf(rival, F_TEST, 1) == -1 && lseek(rival, 2, SEEK_SET) == 2 &&
           lockf(rival, F_TLOCK, 1) == 0);
    EXPECT(close(file) == 0 && close(rival) == 0);
  }

  // Its patch lets go of the lock in step 120.
  void contend() {
    const int file = open((folder + "/name").c_str(), O_RDONLY);
    notes += flock(file, LOCK_EX | LOCK_NB) == 0 ? "won " : "lost ";
    if (holder < 0) {
      holder = file;
    } else {
      close(file);
    }
  }

  void copy_and_remove() const {
    fs::create_directories(folder + "/old/deep");
    fs::copy(folder + "/maps", folder + "/old/deep", fs::copy_options::recursive);
    EXPECT(content_of(folder + "/old/deep/name") == "maps");
    fs::create_symlink("deep/name", folder + "/old/soft");
    fs::create_hard_link(folder + "/old/deep/name", folder + "/old/hard");
    EXPECT(content_of(folder + "/old/soft") == "maps");
    std::ofstream(folder + "/old/hard") << "copies";
    EXPECT(content_of(folder + "/old/soft") == "copies");
    EXPECT(fs::remove_all(folder + "/old") == 7 && !fs::exists(folder + "/old"));
    EXPECT(fs::copy_file(folder + "/secrets", folder + "/backup",
                         fs::copy_options::overwrite_existing));
  }

  void keep_entry() {
    if (kept_listing == nullptr) kept_listing = opendir(folder.c_str());
    if (kept_entry != nullptr) EXPECT(kept_entry->d_name[0] == '.');
    EXPECT((kept_entry = readdir(kept_listing)) != nullptr);
  }

  void keep_formats() {
    std::ostringstream text;
    text.copyfmt(std::cout);
    text << 255 << ' ' << 1.0 / 3 << ' ' << std::clog.good();
    EXPECT(text.str() == (notes.empty() ? "255 0.333333 1" : "**ff 0.33 0"));
    notes += text.str();
    std::cout << std::hex << std::setprecision(2) << std::setfill('*') << std::setw(4);
    std::clog.setstate(std::ios::failbit);
  }

  void redirect_console() {
    if (notes.empty()) std::cerr.rdbuf(transcript.rdbuf());
    std::cerr << "line\n";
    notes += "line\n";
    EXPECT(transcript.str() == notes);
  }

  void rename_open_folders() {
    EXPECT(chdir(folder.c_str()) == 0);
    if (holder < 0) {
      fs::create_directories("shelf/deep");
      fs::create_directory("shelf2");
      std::ofstream("shelf/deep/name") << "deep";
      holder = open("./shelf//deep", O_RDONLY | O_DIRECTORY);
      EXPECT(flock(holder, LOCK_EX) == 0);
    }
    const int shelf = open("shelf", O_RDONLY), beside = open("shelf2", O_RDONLY);
    EXPECT(faccessat(holder, "name", R_OK, 0) == 0);
    EXPECT(rename((folder + "/shelf").c_str(), "maps/moved") == 0);
    const int file = openat(holder, "name", O_RDONLY);
    EXPECT(file >= 0 && close(file) == 0 && faccessat(shelf, "deep", F_OK, 0) == 0);
    EXPECT(faccessat(beside, "../shelf2", F_OK, 0) == 0 && close(beside) == 0);

    struct stat status{};
    const int rival = open("maps/moved/deep", O_RDONLY);
    EXPECT(fstat(holder, &status) == 0 && flock(rival, LOCK_EX | LOCK_NB) == -1);
    EXPECT(rename("maps/moved", "shelf") == 0 && close(rival) == 0 && close(shelf) == 0);
  }

  // Its server's output is on a full disk.
  void write_to_console() {
    errno = 0;
    EXPECT(std::printf("%d\n", 1234) == 5 && std::fflush(stdout) == 0);
    EXPECT(std::printf("%9000d", 1) == 9000 && std::puts(std::string(9000, '-').c_str()) > 0);
    EXPECT(std::fprintf(stderr, "%.1f\n", 0.5) == 4 && std::fputs("line\n", stderr) >= 0);
    EXPECT(std::fwrite("ab", 1, 2, stderr) == 2 && std::fputc('c', stderr) == 'c');
    EXPECT(putc_unlocked('d', stderr) == 'd' && std::putchar('e') == 'e');
    EXPECT(std::fflush(nullptr) == 0 && errno == 0);
    EXPECT((std::cout << "line\n" << std::flush).good() && (std::cerr << 1).good());
  }

  // Whatever one call leaves in a standard stream, a restored process would not find.
  void use_console() {
    for (const int64_t number : std::initializer_list<int64_t>{
             std::cin.good(), std::feof(stdin), std::getchar(), std::ftell(stdout),
             std::ftell(stderr), std::ferror(stdout)}) {
      notes += std::to_string(number) + ' ';
    }
    std::cin >> notes;
    EXPECT(std::fgetc(stdout) == EOF && std::ungetc('x', stdin) == 'x');
  }

  void keep_texts() {
    char empty[] = "";
    const time_t now = std::time(nullptr);
    if (texts.empty()) {
      opened = std::localtime(&now);
      // NOLINTNEXTLINE(bugprone-unsafe-functions)
      texts = {std::strerror(EDOM), basename(empty), std::asctime(opened)};
    }
    EXPECT(opened->tm_year > 100);
    for (const char* text : texts) notes += text;
  }

  // The file changes between two reads in one step, where the room cannot see it.
  void read_twice() {
    const std::string path = folder + "/map";
    const auto overwrite = [&](char letter) {
      const tickrec::OutsideWorld outside;
      write_map(path, letter);
    };
    overwrite('a');
    const std::string first = content_of(path);
    overwrite('b');
    EXPECT(first.size() == kMapBytes && first.back() == '\n' && content_of(path) == first);
  }

  // Each word that it reads has a secret beside it.
  void read_pieces() {
    const std::string path = folder + "/secrets";
    char word[64] = {};
    FILE* const file = std::fopen(path.c_str(), "r");
    notes += std::fgets(word, sizeof word, file);
    EXPECT(std::fseek(file, 1000, SEEK_SET) == 0 && std::fread(word, 1, 6, file) == 6);
    notes += word;
    EXPECT(std::fseek(file, 1100, SEEK_SET) == 0 && std::fscanf(file, "%63s", word) == 1);
    notes += word;
    EXPECT(pread(fileno(file), word, 6, 5000) == 6 && std::fclose(file) == 0);
    notes += word;
    std::string line;
    std::getline(std::ifstream(path).seekg(6000), line);
    notes += line;
    tickrec::send_message(1, notes);
  }

  std::string errand;
  std::string folder;
  std::string notes;
  const char* variable = nullptr;
  std::vector<const char*> texts;
  int holder = -1;
  DIR* kept_listing = nullptr;
  const dirent* kept_entry = nullptr;
  std::ostringstream transcript;
  const tm* opened = nullptr;
  FILE* scratch = nullptr;
  glob_t maps{};
};

}  // namespace clerk

TICKREC_GAME(clerk::World, "clerk", 30);

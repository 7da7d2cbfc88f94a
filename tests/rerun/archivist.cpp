// A game that uses files, rand() and the clocks as an engine does, and knows nothing of recording.
// All that it learns goes into `sum`. Each macro that CMakeLists.txt defines makes one patch.
//
// Its config is the folder that has its files.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <random>
#include <vector>

#include "tickrec/game.hpp"

namespace archivist {

const auto kStarted = std::chrono::steady_clock::now();
std::mt19937 dice{std::random_device()()};

void expect(bool holds, const char* what) {
  if (!holds) tickrec_fail(what);
}

struct Visitor {
  int number = 0;
#ifdef NEW_FIELD
  int badge = 5;
#endif
};

struct World {
  World(uint64_t, std::string_view config) : folder(config) {
    std::srand(static_cast<unsigned>(std::time(nullptr)));
    read_settings();
    load_map("first.map");
    story = std::fopen(path("story.txt").c_str(), "r");
    lines.open(path("story.txt"));
    archive = open(path("first.map").c_str(), O_RDONLY);
    log = std::fopen(path("game.log").c_str(), "w");
    expect(story != nullptr && lines.is_open() && archive >= 0 && log != nullptr, "no files");
  }

  void step(uint64_t number, tickrec::Actions) {
    read_on(number);
    tell_time();
    add(std::rand() + lrand48() + dice());
    if (number % 40 == 0) read_settings();
    if (number == 110) look_around();
    if (number == 120) save_and_load(number);
    if (number == 150) load_map("second.map");
    if (number == 160) add(std::random_device()() + std::ifstream("/dev/urandom").get());
    if (number == 180) read_whole("save.dat");
    write_log(number);
    misbehave(number);
  }

  std::string path(const char* name) const { return folder + "/" + name; }
  void add(uint64_t value) { sum = sum * 31 + value; }
  void add(std::string_view bytes) { add(std::hash<std::string_view>()(bytes)); }

  void read_settings() {
    FILE* const file = std::fopen(path("settings.txt").c_str(), "r");
    expect(file != nullptr && std::fscanf(file, "speed %d", &speed) == 1, "no settings");
    std::fclose(file);
#ifdef NEW_SET_UP
    static bool is_first = true;
    if (std::exchange(is_first, false)) ++lives;
#endif
  }

  void load_map(const char* name) {
    const int file = open(path(name).c_str(), O_RDONLY);
    struct stat status{};
    expect(fstat(file, &status) == 0, "no map");
    map.resize(status.st_size);
#ifdef OTHER_READS
    for (size_t at = map.size(); at > 0;) {
      const size_t size = std::min<size_t>(at, 70'001);
      at -= size;
      expect(pread(file, &map[at], size, static_cast<off_t>(at)) > 0, "a short map");
    }
#else
    expect(read(file, map.data(), map.size()) == status.st_size, "a short map");
#endif
    void* const mapped = mmap(nullptr, 100'000, PROT_READ, MAP_PRIVATE, file, 0);
    expect(mapped != MAP_FAILED && std::memcmp(mapped, map.data(), 100'000) == 0, "mmap differs");
    munmap(mapped, 100'000);
    close(file);
    expect(map.ends_with("the end") && status.st_mtime > 0, "the map is not the disk's");
  }

  // Three files stay open from step to step. Line N of the story is "N line".
  void read_on(uint64_t number) {
    if (number > 1) expect(std::getc(story) == '>', "what was pushed back is lost");
    uint64_t read_number = 0;
    char* line = nullptr;
    size_t room = 0;
    if (!std::feof(story) && std::fscanf(story, "%lu", &read_number) == 1) {
      expect(read_number == number && getline(&line, &room, story) == 6,
             "the story is out of step");
    }
    expect((read_number == 0) == (number > 170), "the story ends elsewhere");
    std::free(line);
    std::ungetc('>', story);

    std::string text;
    if (std::getline(lines, text)) expect(text == std::to_string(number) + " line", "wrong line");
    char bytes[300];
    expect(read(archive, bytes, sizeof bytes) == sizeof bytes, "a short read");
    add({bytes, sizeof bytes});
  }

  void tell_time() {
    timeval now{};
    gettimeofday(&now, nullptr);
    expect(now.tv_sec > 1'700'000'000 && now.tv_sec == std::time(nullptr), "no time of day");
    const int64_t age = (std::chrono::steady_clock::now() - kStarted).count();
    expect(age > std::exchange(last_age, age), "the clock does not advance");
    add(now.tv_usec + std::localtime(&now.tv_sec)->tm_hour);
  }

  void look_around() {
    std::string names;
    for (const auto& entry : std::filesystem::directory_iterator(path("mods")))
      names += entry.path().filename().string() + std::to_string(entry.file_size());
    expect(names == "a1b2", "the folder has other files");
    expect(access(path("absent").c_str(), R_OK) != 0 && errno == ENOENT, "a file too many");
    expect(std::fopen(path("absent").c_str(), "r") == nullptr && errno == ENOENT, "no errno");
    const auto until = std::chrono::steady_clock::now() + std::chrono::milliseconds(1);
    while (std::chrono::steady_clock::now() < until) {
    }
  }

  void save_and_load(uint64_t number) {
    expect(mkdir(path("drafts").c_str(), 0700) == 0, "no new folder");
    for (const uint64_t saved : {number, number + 1}) {
      std::ofstream(path("drafts/save")) << saved;
      expect(std::rename(path("drafts/save").c_str(), path("save.dat").c_str()) == 0, "no rename");
      expect(read_whole("save.dat") == std::to_string(saved), "it reads another save");
    }
    read_a_replaced_file();
    expect(std::remove(path("drafts").c_str()) == 0, "the folder stays");
  }

  void read_a_replaced_file() {
    std::ifstream held(path("save.dat"));
    std::ofstream(path("drafts/save")) << "new";
    expect(std::rename(path("drafts/save").c_str(), path("save.dat").c_str()) == 0, "no rename");
    expect(held.get() == '1' && read_whole("save.dat") == "new", "two files are taken for one");
  }

  std::string read_whole(const char* name) {
    std::ifstream file(path(name));
    std::string text(std::istreambuf_iterator<char>(file), {});
    add(text);
    return text;
  }

  void write_log(uint64_t number) const {
#ifdef NEW_LOGS
    const time_t now = std::time(nullptr);
    std::fprintf(log, "a longer line for step %lu at %s", number, std::ctime(&now));
    std::ofstream(path("new.log"), std::ios::app) << number << '\n';
#else
    std::fprintf(log, "step %lu\n", number);
#endif
  }

  void misbehave([[maybe_unused]] uint64_t number) {
#if defined(NEW_RULE)
    if (number == 155) ++speed;
#elif defined(ONE_MORE_RAND)
    if (number == 200) std::rand();
#elif defined(NEW_FILE)  // It would seem harmless if the file were taken to be absent.
    if (number == 130 && std::ifstream(path("mods/a"))) ++speed;
#elif defined(NEW_SAVE)  // It would seem harmless if step 180 read the recorded save.
    if (number == 130) std::ofstream(path("save.dat")) << "another";
#elif defined(NEW_ASSET)
    if (number == 130) std::ifstream("./bard/bard.lua").read(reinterpret_cast<char*>(&speed), 1);
#endif
    if (number == 190 && access(path("crash").c_str(), F_OK) == 0) crash();
  }

  void crash() {
    if (read_whole("crash") == "now") std::abort();
    const std::string on_the_rooms_disk = path("crash");
    {
      const tickrec::OutsideWorld outside;  // As if it were killed just here.
      if (open(on_the_rooms_disk.c_str(), O_RDONLY) >= 0) std::abort();
    }
    after_the_crash();
  }

  [[gnu::noinline]] void after_the_crash() { read_whole("mods/b"); }

  std::vector<Visitor> visitors = std::vector<Visitor>(3);
  std::string folder;
  std::string map;
  FILE* story = nullptr;
  FILE* log = nullptr;
  std::ifstream lines;
  int archive = -1;
  int speed = 0;
  int lives = 3;
  int64_t last_age = -1;
  uint64_t sum = 0;
};

}  // namespace archivist

TICKREC_GAME(archivist::World, "archivist", 30);

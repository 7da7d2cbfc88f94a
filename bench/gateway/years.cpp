// A gateway with years of marks, in a process of its own with a real folder: its first start, its
// searches during writes, its memory, and its restart after SIGKILL. The recorders and the ledger
// are fakes. Totals are checked against a count of this program's own.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "base/log.hpp"
#include "fake_keeper.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/retry.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;

constexpr size_t kHoldsInInventory = 200;  // As in a real recorder.
constexpr auto kWritePeriod = 10ms;        // A new mark, and an edit.
constexpr auto kSearchPeriod = 250ms;

struct Options {
  uint64_t marks = 1'000'000;
  size_t recorders = 99;
  unsigned seconds = 60;
  std::string data;
  std::string listen = "127.0.0.1:7498";
  bool serves = false;
};

class Child {
 public:
  explicit Child(const Options& options) : pid_(::fork()) {
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execl("/proc/self/exe", "gateway-years", "--serve", "--data", options.data.c_str(),
            "--listen", options.listen.c_str(), nullptr);
    ::_exit(1);
  }
  Child(const Child&) = delete;
  ~Child() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  double cpu_s() const {
    clockid_t clock{};
    timespec time{};
    ::clock_getcpuclockid(pid_, &clock);
    ::clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  uint64_t most_memory_mb() const {
    std::ifstream status(fmt::format("/proc/{}/status", pid_));
    uint64_t kib = 0;
    for (std::string word; status >> word;) {
      if (word == "VmHWM:") status >> kib;
    }
    return kib * 1024 / 1'000'000;
  }

 private:
  pid_t pid_;
};

struct FakeHolder {
  RecorderInfo info;
  std::vector<uint64_t> sessions;  // Of the first marks, in order of id.
  uint64_t boot = 1;
  std::vector<uint64_t> new_marks;
  // How many of those had been sent with each inventory since the listing.
  std::map<uint64_t, size_t> told;
  bool is_heard = false;
};

class Bench {
 public:
  Bench(os::Host& host, Options options)
      : host_(host),
        options_(std::move(options)),
        keeper_(host, options_.marks),
        holders_(options_.recorders / 3 * 3),
        marks_(options_.marks),
        tasks_(host.loop) {
    for (size_t place = 0; FakeHolder & holder : holders_) {
      holder.info.set_id(host.random.id<RecorderId>().bytes());
      holder.info.set_machine(fmt::format("m{}", place));
      // With no port, a call goes nowhere.
      holder.info.set_address(place == 0 ? keeper_.address() : holder.info.machine());
      holder.info.set_zone(fmt::format("z{}", place++ % 3));
    }
    std::vector<std::pair<Bytes, uint64_t>> sessions;
    for (uint64_t session = 0; session < marks_ / studio::kMarksInSession; ++session)
      sessions.emplace_back(studio::session_of(session).id(), session);
    std::ranges::sort(sessions);
    for (const auto& [id, session] : sessions) {
      for (const size_t holder : studio::holders_of(session, holders_.size()))
        holders_[holder].sessions.push_back(session);
    }
  }

  os::Task<> run() {
    gateway_.emplace(options_);
    for (FakeHolder& holder : holders_) tasks_.spawn(report(holder));
    co_await measure("first start, with no index", start());
    co_await check_totals();
    co_await measure("at rest", pause(15s));
    tasks_.spawn(write());
    co_await measure("100 marks and 100 edits a second", pause(15s));
    co_await measure("the same, and searches by text", search_by_text());
    co_await measure("the same, and other requests", ask_other_things());
    for (int round = 0; round < 3; ++round) {
      co_await os::sleep(host_.loop, 10s + host_.random.up_to(5s));
      gateway_.reset();
      gateway_.emplace(options_);
      cpu_s_ = 0;
      co_await measure("restart, until a search by text is whole", start());
    }
    co_await measure("the same writes, and searches by text", search_by_text());
    is_writing_ = false;
    co_await os::sleep(host_.loop, 10s);
    co_await check_totals();
    holders_.back().boot++;
    holders_.back().is_heard = false;
    co_await measure("one recorder lists all again", until_all_are_heard());
    co_await check_totals();
    uint64_t bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(options_.data))
      bytes += file.file_size();
    fmt::print("its folder has {} MB\n", bytes / 1'000'000);
  }

 private:
  os::Task<> measure(const char* what, os::Task<> phase) {
    const os::Time began = host_.loop.now();
    if (cpu_s_ > 0) cpu_s_ = gateway_->cpu_s();
    co_await phase;
    const double before_s = std::exchange(cpu_s_, gateway_->cpu_s());
    fmt::print("{:<44}{:>7.2f} s, CPU {:>6.2f} s, most memory {} MB\n{}", what,
               Milliseconds(host_.loop.now() - began).count() / 1000, cpu_s_ - before_s,
               gateway_->most_memory_mb(), std::exchange(times_, {}));
    std::ignore = std::fflush(stdout);
  }

  template <typename Request>
  os::Task<typename Request::Reply> ask(const Request& request) {
    return call(host_, options_.listen, request, 1min);
  }

  os::Task<> pause(os::Duration time) { co_await os::sleep(host_.loop, time); }

  os::Task<> until_all_are_heard() {
    while (!std::ranges::all_of(holders_, &FakeHolder::is_heard) || !keeper_.has_given_snapshot())
      co_await os::sleep(host_.loop, 10ms);
  }

  os::Task<> start() {
    const uint64_t marks = marks_;
    for (FakeHolder& holder : holders_) holder.is_heard = false;
    co_await until_all_are_heard();
    SearchMarks search;
    search.set_limit(100);
    search.mutable_filter()->set_text("room-");
    search.mutable_filter()->add_states(MarkSummary::HELD);
    for (;; co_await os::sleep(host_.loop, 100ms)) {
      auto found = co_await os::attempt(ask(search));
      if (found && found->as_of().confirmed() && found->total() >= marks) co_return;
    }
  }

  os::Task<> check_totals() {
    SearchMarks search;
    search.mutable_filter()->add_states(MarkSummary::HELD);
    const SearchMarks::Reply all = co_await ask(search);
    TICKREC_ASSERT(all.total() == marks_);
    const std::string text = studio::note_of(host_.random.below(marks_)).substr(0, 4);
    search.mutable_filter()->set_text(text);
    const SearchMarks::Reply found = co_await ask(search);
    uint64_t total = 0;
    for (uint64_t mark = 0; mark < marks_; ++mark) {
      total += (studio::note_of(mark) + " tester- room- map- ash-").find(text) != text.npos ? 1 : 0;
      if (mark % 1000 == 0) co_await os::yield(host_.loop);
    }
    TICKREC_ASSERT(found.total() == total);
  }

  os::Task<> write() {
    for (os::Time due = host_.loop.now(); is_writing_;) {
      for (const size_t holder :
           studio::holders_of(marks_ / studio::kMarksInSession, holders_.size()))
        holders_[holder].new_marks.push_back(marks_);
      ++marks_;
      keeper_.edit(studio::id_of(host_.random.below(options_.marks)), "owner",
                   fmt::format("#{}", host_.random.below(50)));
      co_await os::sleep_until(host_.loop, due += kWritePeriod);
    }
  }

  // They come at a fixed rate, and each is timed from when it was due.
  template <typename Make>
  os::Task<> time(const char* what, size_t count, Make make) {
    std::vector<double> times_ms;
    for (os::Time due = host_.loop.now(); times_ms.size() < count; due += kSearchPeriod) {
      co_await os::sleep_until(host_.loop, due);
      const auto request = make();
      co_await ask(request);
      times_ms.push_back(Milliseconds(host_.loop.now() - due).count());
    }
    std::ranges::sort(times_ms);
    times_ += fmt::format("  {:<30}{:>4} times: median {:.1f} ms, p99 {:.1f}, worst {:.1f}\n", what,
                          count, times_ms[count / 2], times_ms[count * 99 / 100], times_ms.back());
  }

  os::Task<> search_by_text() {
    const auto make = [this] {
      SearchMarks search;
      search.set_limit(100);
      for (uint64_t left = 1 + host_.random.below(3); left > 0; --left)
        *search.mutable_filter()->mutable_text() +=
            studio::word_from(host_.random()).substr(1) + ' ';
      return search;
    };
    co_await time("one to three parts of words", options_.seconds * 1s / kSearchPeriod, make);
  }

  os::Task<> ask_other_things() {
    constexpr size_t kTimes = 9;
    SearchMarks search;
    search.set_limit(100);
    MarkFilter& filter = *search.mutable_filter();
    const auto same = [&] { return search; };
    co_await time("the newest 100", kTimes, same);
    filter.set_tester("tester-7");
    co_await time("by tester", kTimes, same);
    filter.Clear();
    (*filter.mutable_facts())["owner"] = "";
    co_await time("with no owner", kTimes, same);
    filter.Clear();
    filter.set_older_than_ms(1'000'000);
    co_await time("by age", kTimes, same);
    filter.Clear();
    filter.set_holder("m1");
    co_await time("by holder", kTimes, same);
    filter.Clear();
    search.set_usage(true);
    co_await time("usage by owner", kTimes, same);
    search.Clear();
    search.set_limit(UINT32_MAX);
    co_await time("the newest 5,000", kTimes, same);
    const auto describe = [this] {
      DescribeMark request;
      request.set_mark(studio::id_of(host_.random.below(options_.marks)).hex());
      return request;
    };
    co_await time("any one mark", kTimes, describe);
    const auto sessions = [] {
      SearchSessions request;
      request.set_limit(100);
      request.set_text("room-12");
      return request;
    };
    co_await time("sessions by text", kTimes, sessions);
    const auto status = [] { return GetStatus(); };
    co_await time("status", kTimes, status);
  }

  static void add_mark(Inventory& inventory, uint64_t mark) {
    for (format::Hold& hold : studio::holds_of(mark)) {
      HoldEntry& entry = *inventory.add_holds();
      *entry.mutable_hold() = std::move(hold);
      entry.set_bytes(2'400'000);
    }
  }
  static void add_session(Inventory& inventory, uint64_t session) {
    SessionEntry& entry = *inventory.add_sessions();
    *entry.mutable_info() = studio::session_of(session);
    entry.set_id(entry.info().id());
    *entry.add_kept() = format::to_steps({Step(0), Step(27'000)});
  }

  // It lists, resumes and backs off as a real one does.
  os::Task<> report(FakeHolder& holder) {
    struct Place {
      uint64_t boot = 0;
      size_t marks = 0;
      size_t new_marks = 0;
    } sent;
    const size_t old_marks = holder.sessions.size() * studio::kMarksInSession;
    os::Duration period = kHeartbeat;
    std::optional<uint64_t> resumes_after;
    for (uint64_t sequence = 1;; ++sequence) {
      Inventory inventory;
      inventory.set_first(sent.boot != holder.boot);
      if (inventory.first()) sent = {holder.boot};
      if (resumes_after) inventory.set_resumes_after(*std::exchange(resumes_after, {}));
      *inventory.mutable_recorder() = holder.info;
      inventory.mutable_usage()->set_share_bytes(UINT32_MAX);
      inventory.set_boot(holder.boot);
      inventory.set_sequence(sequence);
      inventory.set_heartbeat_ms(period / 1ms);
      inventory.set_workers("");
      if (holder.info.address() == keeper_.address()) inventory.set_ledger_entry(0);
      const auto has_room = [&] {
        return std::cmp_less(inventory.holds_size(), kHoldsInInventory);
      };
      for (; sent.marks < old_marks && has_room(); ++sent.marks) {
        const uint64_t session = holder.sessions[sent.marks / studio::kMarksInSession];
        if (sent.marks % studio::kMarksInSession == 0) add_session(inventory, session);
        add_mark(inventory,
                 session * studio::kMarksInSession + sent.marks % studio::kMarksInSession);
      }
      for (; sent.new_marks < holder.new_marks.size() && has_room(); ++sent.new_marks) {
        add_mark(inventory, holder.new_marks[sent.new_marks]);
        add_session(inventory, holder.new_marks[sent.new_marks] / studio::kMarksInSession);
      }
      inventory.set_more(!has_room());
      if (sent.marks == old_marks) holder.told[sequence] = sent.new_marks;

      os::Outcome<Inventory::Reply> reply = co_await os::attempt(ask(inventory));
      for (Backoff backoff(250ms, period); !reply;) {
        co_await os::sleep(host_.loop, backoff.next(host_.random));
        reply = co_await os::attempt(ask(inventory));
      }
      if (reply->has_resume_after() && holder.told.contains(reply->resume_after())) {
        resumes_after = reply->resume_after();
        // The latest come again, for their ages.
        const uint64_t recent = 1ms * reply->ages_wanted_ms() / kWritePeriod;
        sent.new_marks = holder.told[*resumes_after];
        while (sent.new_marks > 0 && holder.new_marks[sent.new_marks - 1] + recent > marks_)
          --sent.new_marks;
      } else if (reply->start_over()) {
        sent.boot = 0;
      }
      if (reply->start_over() || inventory.more()) continue;
      holder.is_heard = sent.boot == holder.boot;
      period = heartbeat_of(*reply);
      const os::Time due = host_.loop.now() + period;
      co_await os::sleep(host_.loop, 1ms * reply->news_gap_ms());
      while (sent.new_marks == holder.new_marks.size() && host_.loop.now() < due)
        co_await os::sleep(host_.loop, 100ms);
    }
  }

  os::Host& host_;
  const Options options_;
  FakeKeeper keeper_;
  std::vector<FakeHolder> holders_;
  uint64_t marks_;
  bool is_writing_ = true;
  std::optional<Child> gateway_;
  double cpu_s_ = 0;
  std::string times_;
  os::Scope tasks_;
};

os::Task<> serve(os::Host& host, Options options) {
  Gatekeeper gatekeeper(host.loop, as_a_server);
  const Gateway gateway(host, {.listen = options.listen, .data = options.data}, gatekeeper);
  co_await os::sleep_until(host.loop, host.loop.now() + 24h);
}

}  // namespace
}  // namespace tickrec::gateway

int main(int argc, char** argv) {
  using namespace tickrec;
  gateway::Options options;
  CLI::App app("Times a gateway with many marks. Example: gateway-years --data /var/tmp/years");
  app.add_option("--data", options.data, "A new folder. It needs 2 kB for each mark")->required();
  app.add_option("--marks", options.marks)->check(CLI::Range(1000, 100'000'000));
  app.add_option("--recorders", options.recorders)->check(CLI::Range(3, 10'000));
  app.add_option("--seconds", options.seconds, "Of searches by text")->check(CLI::PositiveNumber);
  app.add_option("--listen", options.listen, "A free address on loopback, for the gateway");
  app.add_flag("--serve", options.serves)->group("");
  CLI11_PARSE(app, argc, argv);

  log::set_level(log::Level::kError);
  os::RealHost real(os::Credentials{.token = "bench"});
  if (options.serves) {
    real.run(gateway::serve(real.host(), options));
    return 0;
  }
  options.marks -= options.marks % gateway::studio::kMarksInSession;
  fmt::print("{} marks of four holds in {} sessions, on {} recorders\n", options.marks,
             options.marks / gateway::studio::kMarksInSession, options.recorders / 3 * 3);
  gateway::Bench bench(real.host(), options);
  real.run(bench.run());
}

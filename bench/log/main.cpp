// log-bench FILE.tickrec encodes a recording's log in each candidate way, at several run lengths.
#include <lz4.h>

#include <chrono>
#include <iostream>

#include "base/files.hpp"
#include "format/archive.hpp"
#include "format/compression.hpp"
#include "format/log.hpp"
#include "format/window.hpp"

namespace tickrec::format {
namespace {

using Records = std::span<const StepRecord>;

// Each record whole, one after another, with the chain only at the ends.
Bytes as_rows(Records records) {
  Bytes rows;
  ByteWriter out(rows);
  out.fixed(records.front().chain_before);
  out.fixed(records.back().chain);
  for (const StepRecord& record : records) {
    out.fixed(record.hash.value_or(StateHash{}));
    out.fixed(record.messages.value_or(MessageDigest{}));
    out.sized(record.actions);
  }
  return rows;
}

Bytes as_lz4_rows(Records records) {
  const Bytes rows = as_rows(records);
  const int size = static_cast<int>(rows.size());
  Bytes packed(LZ4_compressBound(size), '\0');
  packed.resize(LZ4_compress_default(rows.data(), packed.data(), size, LZ4_compressBound(size)));
  return packed;
}

Bytes as_zstd_rows(Records records) { return compress(as_rows(records)); }

std::vector<StepRecord> read_log(const Archive& archive) {
  Step last;
  for (const Piece& piece : archive.pieces()) {
    if (piece.kind() == Piece::LOG) last = std::max(last, Step(piece.steps().last()));
  }
  const WindowPlan plan = plan_window(archive.pieces(), {Step(0), last});
  if (!plan.whole()) fail(Cause::kRefused, "{}", plan.shortfall);
  std::vector<StepRecord> log;
  LogReader reader(Step(0));
  for (const Piece& run : plan.log) {
    for (StepRecord& record :
         reader.read(archive.object(ObjectId(run.objects(0))).value().content()))
      log.push_back(std::move(record));
  }
  return log;
}

void measure(const char* name, Bytes (*encode)(Records), Records log, double seconds) {
  fmt::print("{:<12}", name);
  for (const size_t steps : {3, 30, 120}) {
    const auto start = std::chrono::steady_clock::now();
    size_t bytes = 0;
    for (size_t at = 0; at < log.size(); at += steps)
      bytes += encode(log.subspan(at, std::min(steps, log.size() - at))).size();
    const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - start;
    fmt::print("{:>9.2f} kB {:>5.0f} us", static_cast<double>(bytes) / 1e3 / seconds,
               took.count() / seconds);
  }
  fmt::print("\n");
}

void run(const Bytes& file) {
  const Archive archive([&](uint64_t offset, size_t size) { return file.substr(offset, size); },
                        file.size());
  const std::vector<StepRecord> log = read_log(archive);
  const double seconds = static_cast<double>(log.size()) / archive.session().steps_per_second();
  fmt::print("Bytes and encoding time for each of {:.0f} seconds of play\n", seconds);
  fmt::print("{:<12}{:>21}{:>21}{:>21}\n", "", "3 steps a run", "30 steps", "120 steps");
  measure("rows", as_rows, log, seconds);
  measure("rows, lz4", as_lz4_rows, log, seconds);
  measure("rows, zstd", as_zstd_rows, log, seconds);
  measure("columns", encode_run, log, seconds);
}

}  // namespace
}  // namespace tickrec::format

int main(int argc, char** argv) try {
  if (argc != 2) tickrec::fail(tickrec::Cause::kInvalid, "usage: log-bench FILE.tickrec");
  tickrec::format::run(tickrec::read_file(argv[1]));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "log-bench: " << error.what() << '\n';
  return 2;
}

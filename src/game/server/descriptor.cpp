#include "game/server/descriptor.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <utility>
#include <vector>

#include "game/runtime/process.hpp"
#include "game/server/console.hpp"
#include "game/server/lasting.hpp"
#include "game/server/signals.hpp"

namespace tickrec::ingame {
namespace {

struct DescriptorTable {
  struct Entry {
    SharedDescription description;
    bool closes_on_exec = false;
  };

  DescriptorTable() { entries[STDIN_FILENO].description = console_input(); }

  std::vector<Entry> entries{kMostDescriptors};
};

Lasting<DescriptorTable> descriptor_table;

// Goes on until all is done if `wants_all`. A failure after some progress gives the progress.
int64_t carry_out(Description& description, Transfer& transfer, bool wants_all, int64_t timeout_ns,
                  const char* what, int64_t (Description::*move)(Transfer&)) {
  const bool may_block = (transfer.flags & MSG_DONTWAIT) == 0 && description.is_blocking;
  for (;;) {
    const int64_t count = retry(description, may_block, timeout_ns, what,
                                [&] { return (description.*move)(transfer); });
    if (count <= 0) return transfer.done > 0 ? static_cast<int64_t>(transfer.done) : count;
    transfer.done += count;
    if (!wants_all || !may_block || !description.is_stream() || transfer.left() == 0)
      return static_cast<int64_t>(transfer.done);
  }
}

// A peek takes nothing, so each try starts again. If the wait is cut short, it gives what there is.
int64_t peek_at_all(Description& description, Transfer& transfer) {
  int64_t count = 0;
  const int64_t result = retry(
      description, (transfer.flags & MSG_DONTWAIT) == 0, description.read_timeout_ns, "read", [&] {
        count = description.read(transfer);
        const bool has_ended = (description.events() & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
        return count > 0 && std::cmp_less(count, transfer.left()) && !has_ended ? -EAGAIN : count;
      });
  return count > 0 ? count : result;
}

void for_each_unused_part(const Transfer& transfer, const auto& visit) {
  size_t skipped = transfer.done;
  for (const iovec& part : transfer.parts) {
    const size_t used = std::min(skipped, part.iov_len);
    skipped -= used;
    if (used < part.iov_len) visit(static_cast<char*>(part.iov_base) + used, part.iov_len - used);
  }
}

}  // namespace

const char any_descriptor = 0;

size_t Transfer::left() const {
  size_t total = 0;
  for_each_unused_part(*this, [&](char*, size_t size) { total += size; });
  return total;
}

size_t Transfer::fill(std::string_view bytes) const {
  size_t count = 0;
  for_each_unused_part(*this, [&](char* to, size_t room) { count += bytes.copy(to, room, count); });
  return count;
}

std::string Transfer::gather(size_t most) const {
  std::string bytes;
  for_each_unused_part(*this, [&](const char* from, size_t size) {
    bytes.append(from, std::min(size, most - bytes.size()));
  });
  return bytes;
}

void Description::note_change() {
  ++changes_;
  wake_all(this);
  wake_all(&any_descriptor);
}

int add_descriptor(SharedDescription description, int flags, int lowest) {
  for (int number = lowest; number < kMostDescriptors; ++number) {
    DescriptorTable::Entry& entry = descriptor_table->entries[number];
    if (entry.description || number == STDOUT_FILENO || number == STDERR_FILENO) continue;
    if ((flags & O_NONBLOCK) != 0) description->is_blocking = false;
    entry = {std::move(description), (flags & O_CLOEXEC) != 0};
    return number;
  }
  return -EMFILE;
}

int add_pair(SharedDescription first, SharedDescription second, int flags, int* numbers) {
  const int one = add_descriptor(std::move(first), flags);
  if (one < 0) return one;
  const int other = add_descriptor(std::move(second), flags);
  if (other < 0) return remove_descriptor(one), other;
  numbers[0] = one;
  numbers[1] = other;
  return 0;
}

SharedDescription description_of(int descriptor) {
  if (descriptor < 0 || descriptor >= kMostDescriptors || !allocates_in_world()) return nullptr;
  return descriptor_table->entries[descriptor].description;
}

void remove_descriptor(int descriptor) { descriptor_table->entries[descriptor] = {}; }

bool& closes_on_exec(int descriptor) {
  return descriptor_table->entries[descriptor].closes_on_exec;
}

int await_change(const void* key, int64_t deadline_ns, const char* what, bool may_restart) {
  if (park_until_signal(key, deadline_ns, what, may_restart)) return -EINTR;
  return now_ns() >= deadline_ns ? -EAGAIN : 0;
}

int64_t read_from(Description& description, Transfer& transfer) {
  const bool wants_all = (transfer.flags & MSG_WAITALL) != 0;
  if (wants_all && (transfer.flags & MSG_PEEK) != 0 && description.is_stream())
    return peek_at_all(description, transfer);
  return carry_out(description, transfer, wants_all, description.read_timeout_ns, "read",
                   &Description::read);
}

int64_t write_to(Description& description, Transfer& transfer) {
  return carry_out(description, transfer, true, description.write_timeout_ns, "write",
                   &Description::write);
}

int64_t duration_ns(const timespec& time) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  return std::min(time.tv_sec, INT64_MAX / 2 / kSecondNs) * kSecondNs + time.tv_nsec;
}

int64_t duration_ns(const timeval& time) {
  return duration_ns(timespec{time.tv_sec, 0}) + time.tv_usec * 1000;
}

}  // namespace tickrec::ingame

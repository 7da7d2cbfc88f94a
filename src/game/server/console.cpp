#include "game/server/console.hpp"

#include "game/server/byte_queue.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"

namespace tickrec::ingame {
namespace {

class ConsoleInput final : public Description {
 public:
  uint32_t events() const override {
    return (bytes_.size() > 0 ? POLLIN : 0) | (bytes_.has_ended ? POLLHUP : 0);
  }
  int64_t unread_bytes() const override { return static_cast<int64_t>(bytes_.size()); }
  int64_t write(Transfer& /*transfer*/) override { return -EBADF; }

  int64_t read(Transfer& transfer) override {
    if (transfer.left() == 0) return 0;
    const int64_t count = bytes_.read(transfer);
    bytes_.pace_host(0);
    return count;
  }

  bool has_line() const {
    return bytes_.has_ended || bytes_.is_full() ||
           bytes_.view().find('\n') != std::string_view::npos;
  }

  void receive(std::string_view data) {
    bytes_.append(data);
    bytes_.has_ended = data.empty();
    bytes_.pace_host(0);
    note_change();
  }

 private:
  IncomingBytes bytes_;
};

Lasting<ConsoleInput> standard_input;

}  // namespace

SharedDescription console_input() {
  return {&*standard_input, [](Description*) {}};
}

int64_t read_letter_of_line(unsigned char& letter) {
  const iovec part{&letter, 1};
  Transfer transfer{{&part, 1}};
  ConsoleInput& input = *standard_input;
  return retry(input, true, 0, "getc",
               [&] { return input.has_line() ? input.read(transfer) : -EAGAIN; });
}

void take_console_input(std::string_view data) { standard_input->receive(data); }

}  // namespace tickrec::ingame

// usage: scripted-client FILE
// Makes one call of the client library for each line "CALL NUMBER" of its input, with the bytes
// that are then in FILE, and prints the client's status. It builds for Linux and for Windows.
#include <fstream>
#include <iostream>
#include <sstream>
#include <tickrec/client.hpp>

namespace {

std::string read_file(const char* path) {
  return (std::ostringstream() << std::ifstream(path, std::ios::binary).rdbuf()).str();
}

std::ostream& operator<<(std::ostream& out, const tickrec_client_counts& counts) {
  return out << R"({"offered":)" << counts.offered << R"(,"stored":)" << counts.stored
             << R"(,"dropped":)" << counts.dropped << '}';
}

void print(const tickrec::Client::Status& status) {
  std::cout << R"({"connected":)" << status.connected << R"(,"frames":)" << status.frames
            << R"(,"screenshots":)" << status.screenshots << R"(,"cause":")"
            << status.last_drop_cause << "\"}\n"
            << std::flush;
}

void call(tickrec::Client& client, const std::string& name, uint64_t number,
          std::string_view data) {
  if (name == "sent") return client.sent(static_cast<uint32_t>(number), data);
  if (name == "received") return client.received(number, data);
  if (name == "frame") return client.frame(number);
  if (name == "screenshot") return client.screenshot(number, data);
  if (name == "mark_screenshot") return client.screenshot(number, data, true);
  if (name == "poll") return client.poll();
  if (name != "finish") throw std::invalid_argument("there is no call " + name);
  client.finish(std::chrono::milliseconds(number));
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 2) throw std::invalid_argument("name the file, which holds the ticket at first");
  tickrec::Client client(read_file(arguments[1]));
  print(client.status());
  std::string name;
  for (uint64_t number = 0; std::cin >> name >> number; print(client.status()))
    call(client, name, number, read_file(arguments[1]));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}

#include "os/resolver.hpp"

#include <netdb.h>
#include <resolv.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <cstring>
#include <mutex>
#include <thread>

namespace tickrec::os {
namespace {

using namespace std::chrono_literals;

// A name server on the studio's network answers well within this. libc would wait 5 s for it.
constexpr auto kPatience = 200ms;
// Spares the name server a burst of connections, and still follows a name that moves.
constexpr auto kFreshFor = 1s;
// An answer outlasts any likely outage of the name servers, but not the machine that it names.
constexpr auto kRememberedFor = 24h;

// Makes this thread's look-ups start at another of resolv.conf's name servers. False if there is
// no such server.
bool start_at_name_server(int index) {
  if (index == 0) return true;
  if (::res_init() != 0 || index >= _res.nscount) return false;
  const auto rotate = [&](auto* list) { std::rotate(list, list + index, list + _res.nscount); };
  rotate(_res.nsaddr_list);
  rotate(_res._u._ext.nsaddrs);  // Those with IPv6 addresses.
  return true;
}

// Blocks.
Resolver::Answer look_up(const std::string& host, int first_server) {
  if (!start_at_name_server(first_server)) return {};
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &list); error != 0)
    return {.failure = std::string("could not look up its name: ") + ::gai_strerror(error)};
  Resolver::Answer answer;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ai_addr, entry->ai_addrlen);
    answer.addresses.push_back(endpoint.address());
  }
  ::freeaddrinfo(list);
  return answer;
}

}  // namespace

// How a thread reaches a resolver that it may outlive.
struct Resolver::Mailbox {
  std::mutex mutex;
  boost::asio::io_context* io = nullptr;  // Null once the resolver is gone.
};

Resolver::Resolver(boost::asio::io_context& io, Loop& loop)
    : loop_(loop), mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->io = &io;
  forget_old_names();
}

Resolver::~Resolver() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->io = nullptr;
}

void Resolver::resolve(const std::string& host, Callback done) {
  Name& name = names_[host];
  name.waiting.push_back(std::move(done));
  const bool is_known = !name.answer.addresses.empty();
  if (is_known && (name.is_late || loop_.now() - name.answered_at < kFreshFor)) {
    answer_waiting(name);
  } else if (name.searches == 0) {
    name.next_step = loop_.after(kPatience, [this, host] { on_late(host); });
    search(host, 0);
  }
}

void Resolver::prefer(const std::string& host, const boost::asio::ip::address& address) {
  if (const auto name = names_.find(host); name != names_.end()) name->second.preferred = address;
}

// A thread to each search, since getaddrinfo blocks and cannot be cancelled. A name has at most
// one for each name server.
void Resolver::search(const std::string& host, int first_server) {
  ++names_.at(host).searches;
  const auto report = [this, mailbox = mailbox_, host, first_server](const Answer& finding) {
    const std::lock_guard lock(mailbox->mutex);
    if (mailbox->io == nullptr) return;
    boost::asio::post(*mailbox->io, [this, mailbox, host, first_server, finding] {
      if (mailbox->io != nullptr) on_finding(host, first_server, finding);
    });
  };
  try {
    std::thread([=] { report(look_up(host, first_server)); }).detach();
  } catch (const std::system_error& error) {
    report({.failure = std::string("could not start to look up its name: ") + error.what()});
  }
}

void Resolver::on_late(const std::string& host) {
  Name& name = names_.at(host);
  name.is_late = true;
  if (!name.answer.addresses.empty()) answer_waiting(name);
  for (int server = 1; server < MAXNS; ++server) search(host, server);
}

void Resolver::on_finding(const std::string& host, int first_server, Answer finding) {
  Name& name = names_.at(host);
  if (--name.searches == 0) {
    name.is_late = false;
    name.next_step = {};
  }
  if (!finding.addresses.empty()) {
    name.answer = std::move(finding);
    name.answered_at = loop_.now();
  } else if (first_server != 0) {
    // A later name server may know only public names, so its "no" decides nothing.
    if (name.searches > 0) return;
  } else if (name.answer.addresses.empty()) {
    name.answer = std::move(finding);
  }
  answer_waiting(name);
}

void Resolver::answer_waiting(Name& name) {
  std::ranges::stable_partition(name.answer.addresses,
                                [&](const auto& address) { return address == name.preferred; });
  name.answer.is_old = loop_.now() - name.answered_at >= kFreshFor;
  loop_.post([mailbox = mailbox_, waiting = std::exchange(name.waiting, {}), answer = name.answer] {
    for (const Callback& done : waiting) {
      if (mailbox->io != nullptr) done(answer);
    }
  });
}

void Resolver::forget_old_names() {
  std::erase_if(names_, [this](const auto& entry) {
    return entry.second.searches == 0 && loop_.now() - entry.second.answered_at > kRememberedFor;
  });
  next_sweep_ = loop_.after(kRememberedFor / 2, [this] { forget_old_names(); });
}

}  // namespace tickrec::os

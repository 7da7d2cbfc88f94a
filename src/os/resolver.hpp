#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "os/loop.hpp"

namespace boost::asio {
class io_context;
}

namespace tickrec::os {

// Turns host names into addresses, so that a dead name server costs as little as it can:
//  - no look-up waits for another name's, and callers that want one name share a look-up;
//  - a look-up runs to its end and is remembered, whoever still waits for it;
//  - if the first name server is slow, the others are asked too;
//  - if all are slow or gone, the last answer serves. So it does if the name is said not to exist,
//    which is what libc makes of a dead name server unless DNS is the last source that it tries.
class Resolver {
 public:
  struct Answer {
    std::vector<boost::asio::ip::address> addresses;
    std::string failure;  // Why there are no addresses.
    bool is_old = false;  // The name servers did not confirm it just now.
  };
  using Callback = std::function<void(const Answer&)>;

  Resolver(boost::asio::io_context& io, Loop& loop);
  // Does not wait for look-ups, and calls no more callbacks.
  ~Resolver();

  // Calls `done` once, from the loop, and never before it returns.
  void resolve(const std::string& host, Callback done);
  // That address was reached, so it comes first for as long as the host has it.
  void prefer(const std::string& host, const boost::asio::ip::address& address);

 private:
  struct Mailbox;
  struct Name {
    Answer answer;
    Time answered_at;
    boost::asio::ip::address preferred;
    std::vector<Callback> waiting;
    int searches = 0;      // Threads that are asking about it.
    bool is_late = false;  // They have had their time, so an old answer is better than waiting.
    Timer next_step;
  };

  void search(const std::string& host, int first_server);
  void on_late(const std::string& host);
  void on_finding(const std::string& host, int first_server, Answer finding);
  void answer_waiting(Name& name);
  void forget_old_names();

  Loop& loop_;
  const std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Name> names_;
  Timer next_sweep_;
};

}  // namespace tickrec::os

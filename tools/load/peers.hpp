#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "load/run.hpp"

namespace tickrec::load {

// How the drivers of separate machines pass ledger entries to one another. No event touches this
// traffic. On one computer it is a function call.
class Peers : private os::Service {
 public:
  using Handler = std::function<os::Task<Json>(Json entry)>;

  // Only a driver that shows `token` is heard.
  Peers(Run& run, std::string token);

  void on(const std::string& topic, Handler handler) { handlers_[topic] = std::move(handler); }
  // Starts to listen, and returns once every neighbour does.
  os::Task<> meet();
  // The reply of the handler on `machine`. Nothing, and a failure of the run, if none comes.
  os::Task<std::optional<Json>> tell(Machine machine, std::string topic, Json entry);
  // The same for a handler that may wait. Throws kUnavailable, which is no failure of the run.
  os::Task<Json> call(Machine machine, std::string topic, Json entry, os::Duration timeout);
  // Tells every driver that keeps a ledger, and joins the lists with which they reply.
  os::Task<Json> gather(std::string topic, Json entry);

 private:
  void admit(const std::string& token, os::Duration waited) override;
  os::Task<Bytes> answer(std::string token, Bytes request, os::Duration waited) override;
  os::Task<> keep_warm(Machine neighbour);

  Run& run_;
  std::string token_;
  std::map<std::string, Handler> handlers_;
  std::unique_ptr<os::Listener> listener_;
  os::Scope scope_;
};

}  // namespace tickrec::load

#pragma once

#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {

namespace detail {

template <typename Reply>
os::Task<Reply> fail_once_silent(os::Host& host, os::Address peer, os::Duration patience) {
  co_await until_silent(host, peer, patience);
  fail(Cause::kUnavailable, "{} is silent", peer);
}

}  // namespace detail

// For a call with a long timeout. It fails sooner if the peer does not even answer pings, which
// takes about twice `patience`.
template <typename Request>
os::Task<typename Request::Reply> call_while_alive(os::Host& host, os::Address to, Request request,
                                                   os::Duration timeout, os::Duration patience,
                                                   os::Lane lane = os::Lane::kUrgent) {
  using Reply = typename Request::Reply;
  os::Group<int, Reply> race(host.loop);
  race.add(0, call(host, to, request, timeout, lane));
  race.add(1, detail::fail_once_silent<Reply>(host, to, patience));
  auto first = co_await race.next();
  co_return std::move(*first.value().outcome);
}

}  // namespace tickrec::protocol

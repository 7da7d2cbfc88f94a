#include "simulation/fake_worker.hpp"

#include "format/checkpoint.hpp"
#include "protocol/fetcher.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::simulation {

using namespace std::chrono_literals;
using protocol::MakeChunks;

FakeWorker::FakeWorker(sim::Process& process, const std::string& machine,
                       std::vector<os::Address> recorders, FindRoom find_room)
    : host_(process.host()),
      find_room_(std::move(find_room)),
      server_(host_, process.gatekeeper(), machine + ":7420"),
      tasks_(host_.loop) {
  server_.on<MakeChunks>(protocol::kServers, [this](const protocol::Caller&, MakeChunks request) {
    return make(std::move(request));
  });
  protocol::Attend attend;
  protocol::WorkerLoad& load = *attend.mutable_worker()->mutable_load();
  load.set_address(server_.address());
  load.set_machine(machine);
  load.set_slots(2);
  load.set_makes_chunks(true);
  for (os::Address& recorder : recorders) tasks_.spawn(keep_calling(attend, std::move(recorder)));
}

os::Task<> FakeWorker::keep_calling(protocol::Attend attend, os::Address recorder) {
  for (;;) {
    co_await os::attempt(protocol::call(host_, recorder, attend, 1s));
    co_await os::sleep(host_.loop, 1s);
  }
}

os::Task<MakeChunks::Reply> FakeWorker::make(MakeChunks request) {
  MakeChunks::Reply reply;
  if (!request.wants_hash() && request.chunks().empty()) co_return reply;
  protocol::Fetcher fetcher(host_, {request.recorder()}, {}, request.session().id());
  const std::vector<ObjectId> build(1, ObjectId(request.session().build()));
  const auto fetched = co_await os::attempt(fetcher.fetch_all(build));
  if (!fetched) fail(Cause::kSystem, "it has no build");
  co_await os::sleep(host_.loop, time_for_call);

  Bytes world = find_room_(SessionId(request.session().id())).world_made_again();
  reply.set_hash(static_cast<uint64_t>(capture::hash_from_scratch(world)));
  worlds_hashed += request.wants_hash() ? 1 : 0;
  for (const uint32_t index : request.chunks()) {
    const std::span<char> chunk = format::chunk_of(std::span(world), index);
    if (lies) ++chunk.back();
    reply.add_keys(format::encode_key(chunk));
    ++keys_made;
  }
  co_return reply;
}

}  // namespace tickrec::simulation

#include <tickrec/client.h>

#include "sdk/client/uploader.hpp"

using tickrec::BytesView;
using tickrec::Step;

struct tickrec_client : tickrec::client::Uploader {
  using Uploader::Uploader;
};

namespace {

BytesView view(const void* data, size_t size) { return {static_cast<const char*>(data), size}; }

}  // namespace

tickrec_client* tickrec_client_open(const void* ticket, size_t size) {
  try {
    return new tickrec_client(view(ticket, size));
  } catch (const std::exception&) {
    return nullptr;
  }
}

bool tickrec_client_finish(tickrec_client* client, uint32_t wait_ms) {
  return client->finish(std::chrono::milliseconds(wait_ms));
}

void tickrec_client_close(tickrec_client* client) { delete client; }

void tickrec_client_sent(tickrec_client* client, uint32_t sequence, const void* data, size_t size) {
  client->sent(sequence, view(data, size));
}

void tickrec_client_received(tickrec_client* client, uint64_t step, const void* data, size_t size) {
  client->received(Step(step), view(data, size));
}

void tickrec_client_frame(tickrec_client* client, uint64_t step) { client->frame(Step(step)); }

void tickrec_client_poll(tickrec_client* client) { client->poll(); }

void tickrec_client_screenshot(tickrec_client* client, uint64_t step, const void* image,
                               size_t size, bool for_mark) {
  client->screenshot(Step(step), view(image, size), for_mark);
}

void tickrec_client_read_status(const tickrec_client* client, tickrec_client_status* status) {
  *status = client->status();
}

#pragma once

#include "uplink/client_sink.hpp"
#include "uplink/reporter.hpp"
#include "uplink/streams.hpp"
#include "uplink/upload_outcomes.hpp"

namespace tickrec::uplink {

// Sends frames and screenshots to one recorder, with whatever bandwidth is left over. So under
// overload they are what piles up and is shed.
class ClientPieces : public ClientSink {
 public:
  ClientPieces(LiveSession& session, History& history, Reporter& reporter, Streams& streams,
               protocol::ObjectSender& object_sender);

  void expect_screenshot(UploadId upload, Step step) override {
    upload_outcomes_.announce(upload, step);
  }
  std::map<UploadId, Step> expected_screenshots() const override;
  void offer(format::Packed packed, std::vector<UploadId> uploads, Importance importance,
             Settled settled) override;
  void count_drop(Kind kind, UploadId upload, StepRange steps, uint64_t count,
                  std::string_view cause) override;
  bool recall(UploadId upload, Settled settled) override;

  // Drops the screenshots that are waiting and are not an F8's own.
  void shed_routine_screenshots();
  // While checkpoints overflow into it, only an F8's own screenshots are taken.
  void lend_screenshot_buffer(bool lent);
  bool drained() const { return next_batch().empty(); }

 private:
  os::Task<> run();
  std::vector<Entry*> next_batch() const;
  os::Task<> send(os::Address to, std::vector<Entry*> batch);
  void shed(Kind kind, uint64_t limit_bytes);
  void settle(Entry& entry, std::string_view drop_cause);

  LiveSession& session_;
  History& history_;
  Reporter& reporter_;
  Streams& streams_;
  protocol::ObjectSender& object_sender_;
  UploadOutcomes upload_outcomes_;
  bool screenshot_buffer_lent_ = false;
  os::Scope task_;
};

}  // namespace tickrec::uplink

#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "format/window.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"

// Marks steps that are already recorded. This runs in the caller's process, as a client of the
// gateways, and moves bytes only to a recorder that lacks them.
namespace tickrec::protocol {

struct Window {
  std::chrono::milliseconds before = std::chrono::seconds(30);
  std::chrono::milliseconds after{0};
};

struct Marked {
  format::Hold hold;  // Its `shortened` says what could not be held.
  std::vector<RecorderInfo> holders;
  unsigned silent_recorders = 0;  // They may have screenshots and frames that it lacks.
  bool is_unconfirmed = false;    // Of a widening: the mark may have been released.
};

// Has a window enrolled at once, so that every gateway shows it. If that fails, gateways do it
// later.
os::Task<> note_saved(Gateways& gateways, const format::Hold& window,
                      const std::vector<RecorderInfo>& holders);

class MarkMaker {
 public:
  // `up_to_percent` is as in Keep.
  MarkMaker(os::Host& host, Gateways& gateways, unsigned copies, uint32_t up_to_percent = 0)
      : host_(host), gateways_(gateways), copies_(copies), up_to_percent_(up_to_percent) {}

  // `mark` gives the note, tester and tags, and may give the id. Without a step, the newest that is
  // kept is marked. Both throw kRefused if the step cannot be re-run or there is no room.
  os::Task<Marked> mark(std::string session, std::optional<Step> step, format::MarkInfo mark,
                        Window window);
  // Adds a hold to a mark, of `window` together with the steps that it already guarantees.
  os::Task<Marked> widen(std::string mark, Window window);

 private:
  // Holds `asked` as far as `last`.
  os::Task<Marked> hold(format::Hold::Purpose purpose, format::MarkInfo mark, StepRange asked,
                        Step last);

  os::Host& host_;
  Gateways& gateways_;
  unsigned copies_;
  uint32_t up_to_percent_;
};

}  // namespace tickrec::protocol

#pragma once

#include <string>

#include "os/real_host.hpp"
#include "protocol/directory.hpp"
#include "rerun/source/object_cache.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// How one thread reaches a cluster.
struct Cluster {
  os::RealHost& real;
  protocol::Gateways& gateways;
  protocol::Directory& directory;
  std::optional<ObjectCache> cache;
};

// Longer than an election.
constexpr os::Duration kTimeToConfirm = std::chrono::seconds(4);

// A mark's holds and edits, as the ledger confirms them. It asks until `patience` has passed.
protocol::DescribeMark::Reply describe_confirmed(const Cluster& cluster, const MarkId& mark);
protocol::DescribeMark::Reply describe_confirmed(const Cluster& cluster, const MarkId& mark,
                                                 Gaps& gaps,
                                                 os::Duration patience = kTimeToConfirm);

// Whether the mark is whole without it: see protocol::kLostHoldsKey.
bool is_given_up(const protocol::DescribeMark::Hold& hold, const protocol::MarkSummary& mark);

// The directory says where the recording is, and its bytes come straight from there.
class ClusterRecording : public Recording {
 public:
  // Ids are hex, whole or a prefix that only one has. All three throw kNotFound. The first
  // throws kUnavailable if part of the mark's window is out of reach, or may be.
  static std::unique_ptr<ClusterRecording> of_mark(const Cluster& cluster, const std::string& mark);
  static std::unique_ptr<ClusterRecording> of_mark(const Cluster& cluster, const std::string& mark,
                                                   Gaps& gaps);
  static std::unique_ptr<ClusterRecording> of_session(const Cluster& cluster,
                                                      const std::string& session, StepRange steps);
  // As of_mark(), but the result may be provisional, and its gaps are left in window_gaps().
  static std::unique_ptr<ClusterRecording> of_found_mark(const Cluster& cluster,
                                                         const std::string& mark);
  // As of_mark(), from another's located(), with no call.
  static std::unique_ptr<ClusterRecording> of_located(const Cluster& cluster,
                                                      protocol::LocateMark::Reply located);
  explicit ClusterRecording(Cluster cluster) : cluster_(std::move(cluster)) {}

  // What the directory last said of the mark.
  const protocol::LocateMark::Reply& located() const { return located_mark_; }

  std::vector<ObjectId> fetch(std::vector<protocol::Wanted> wanted,
                              const protocol::Fetcher::Take& take, os::Duration patience) override;
  void fetch_in_reach(std::vector<protocol::Wanted> wanted,
                      const protocol::Fetcher::Take& take) override;
  os::Duration time_to_fetch(const std::vector<protocol::Wanted>& wanted) const override;
  os::Duration round_trip() const override;
  void await_late_shortcut(os::Duration patience) override;
  // Throws kUnavailable unless a gateway answers, and the ledger confirms them.
  std::vector<format::Fact> facts() const override;
  std::vector<format::Fact> gather(Gaps& gaps, bool only_windows) override;
  // Takes in the holds of `described` that the look-up missed, but for those that `is_spare`.
  void find_holds(const protocol::DescribeMark::Reply& described,
                  const std::function<bool(const protocol::DescribeMark::Hold&)>& is_spare,
                  Gaps& gaps);
  // Takes in the hold of late_split_points(), if it comes in time. With no deadline, it does so as
  // soon as their bytes begin to arrive, which a worker then follows while it opens.
  os::Task<> receive_splits(os::Time deadline = os::kNever);
  Gaps window_gaps() const override { return window_gaps_; }
  void want_every_piece() override;
  unsigned silent_recorders() const override { return silent_recorders_; }
  bool has_missed_objects() const { return has_missed_objects_; }  // In fetch_in_reach().
  bool is_unconfirmed() const override { return is_unconfirmed_; }
  bool is_provisional() const override { return located_mark_.provisional(); }
  // The mark as the ledger has it, whose window may be wider. Throws kNotFound if it was released.
  std::unique_ptr<ClusterRecording> confirmed() const;

 private:
  void locate_mark(const std::string& mark);
  void take_located(protocol::LocateMark::Reply reply);
  bool has_or_finds(const protocol::DescribeMark::Hold& wanted);
  Found look_for(StepRange steps) override;
  void look_for_splits(os::Duration patience) override;
  void name_holder_of_splits(std::vector<protocol::Wanted>& wanted) const;
  protocol::Fetcher& fetcher();
  protocol::Fetcher::Take take_cached(std::vector<protocol::Wanted>& wanted,
                                      const protocol::Fetcher::Take& take) const;
  Found locate(const std::string& session, StepRange steps);
  bool add_holders(const google::protobuf::RepeatedPtrField<protocol::RecorderInfo>& holders);

  Cluster cluster_;
  protocol::LocateMark::Reply located_mark_;
  std::vector<os::Address> holders_;
  os::Address holder_of_splits_;
  bool wants_every_piece_ = false;
  unsigned silent_recorders_ = 0;
  bool has_missed_objects_ = false;
  bool is_unconfirmed_ = false;
  Gaps window_gaps_;
  std::optional<protocol::Fetcher> fetcher_;            // Kept, since it learns which of them lag.
  std::optional<std::pair<StepRange, Found>> located_;  // By of_session(), so as not to ask twice.
};

}  // namespace tickrec::rerun
